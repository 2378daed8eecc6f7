import assert from "node:assert/strict";
import { test } from "node:test";

import { GatewayShare } from "../src/latency.js";

const intervalMs = 125;
const orderCount = 200;

/** Runs `intervalCount` intervals in which every fourth order of the first gateway takes `tailMs`. */
function runIntervals(shares: GatewayShare[], intervalCount: number, usualMs: number, tailMs: number): void {
  for (let interval = 0; interval < intervalCount; interval++) {
    for (const [index, share] of shares.entries()) {
      for (let order = 0; order < orderCount; order++) {
        share.recordOutcome(index === 0 && order % 4 === 0 ? tailMs : usualMs);
      }
    }
    GatewayShare.updateShares(shares, interval * intervalMs);
  }
}

test("a gateway with a long tail loses its share in steps, and regains it", () => {
  const shares = [new GatewayShare(), new GatewayShare()];
  const listSlow = () => shares.map((share) => share.isSlow);
  const countDraws = () => Array.from({ length: 1000 }).filter(() => shares[0]?.drawCandidacy()).length;
  runIntervals(shares, 20, 1000, 1000);
  runIntervals(shares, 20, 20, 20);
  assert.deepEqual(listSlow(), [false, false], "while all gateways are alike");
  runIntervals(shares, 4, 20, 80);
  assert.deepEqual(listSlow(), [true, false]);
  assert.ok(countDraws() > 300, "the first step leaves half of the share");
  runIntervals(shares, 10, 20, 80);
  assert.ok(countDraws() < 30, "the least share");
  runIntervals(shares, 70, 20, 20);
  assert.deepEqual(listSlow(), [false, false], "after the recovery");
});
