import assert from "node:assert/strict";
import { test } from "node:test";

import { Balancer } from "../src/balancer.js";
import { GatewayShare } from "../src/gateway-share.js";

const ordersPerMs = 4;

class ModelGateway {
  readonly share = new GatewayShare();
  readonly isSelectable = true;
  isPaused = false;
  /** Every fourth order takes `tailMs`. */
  usualMs = 20;
  tailMs = 20;
  sentCount = 0;
  open: { sentAt: number; latencyMs: number }[] = [];

  get requestCount(): number {
    return this.open.length;
  }

  answerOrders(now: number): void {
    if (this.isPaused) return;
    const isDue = (order: { sentAt: number; latencyMs: number }) => now - order.sentAt >= order.latencyMs;
    for (const order of this.open.filter(isDue)) this.share.recordOutcome("order", now - order.sentAt);
    this.open = this.open.filter((order) => !isDue(order));
  }
}

class Model {
  readonly gateways: ModelGateway[];
  readonly #balancer = new Balancer<ModelGateway>();
  #now = 0;

  constructor(gatewayCount: number) {
    this.gateways = Array.from({ length: gatewayCount }, () => new ModelGateway());
  }

  /** Returns each gateway's fraction of the orders. */
  run(durationMs: number): number[] {
    for (const gateway of this.gateways) gateway.sentCount = 0;
    for (const end = this.#now + durationMs; this.#now < end; this.#now++) {
      for (let count = 0; count < ordersPerMs; count++) {
        const gateway = this.#balancer.selectGateway(this.gateways, this.#now, "order");
        assert.ok(gateway);
        gateway.share.recordOrderSend(this.#now);
        gateway.open.push({ sentAt: this.#now, latencyMs: gateway.sentCount++ % 4 ? gateway.usualMs : gateway.tailMs });
      }
      for (const gateway of this.gateways) gateway.answerOrders(this.#now);
    }
    return this.gateways.map((gateway) => gateway.sentCount / durationMs / ordersPerMs);
  }
}

test("a gateway with a long tail loses its orders, and regains them", () => {
  const model = new Model(2);
  const getLoad = (durationMs: number) => model.run(durationMs)[0] ?? NaN;
  for (const latencyMs of [500, 20]) {
    for (const gateway of model.gateways) gateway.usualMs = gateway.tailMs = latencyMs;
    model.run(3000);
    assert.ok(Math.abs(getLoad(1000) - 0.5) < 0.1, "while all gateways are alike");
  }
  Object.assign(model.gateways[0] ?? {}, { tailMs: 80 });
  model.run(1000);
  assert.ok(getLoad(5000) < 0.03, "with the tail");
  Object.assign(model.gateways[0] ?? {}, { tailMs: 20 });
  model.run(20_000);
  assert.ok(getLoad(1000) > 0.4, "after the recovery");
});

test("three gateways are active, and a standby replaces a paused one", () => {
  const model = new Model(8);
  const listActive = () => model.run(1000).flatMap((load, index) => (load > 0.02 ? [index] : []));
  const active = listActive();
  assert.equal(active.length, 3);
  const pausedIndex = active[0] ?? NaN;
  Object.assign(model.gateways[pausedIndex] ?? {}, { isPaused: true });
  model.run(100);
  const replaced = listActive();
  assert.equal(replaced.length, 3);
  assert.ok(!replaced.includes(pausedIndex));
});

test("a paused gateway returns when the other refuses its load", () => {
  const orderCount = 400;
  const capacity = 240;
  const gateways = [new GatewayShare(), new GatewayShare()].map((share) => ({ share, requestCount: 0 }));
  let refusedCount = 0;
  for (let interval = 0; interval < 100; interval++) {
    const totalShare = gateways.reduce((sum, { share }) => sum + share.value, 0);
    for (const [index, { share }] of gateways.entries()) {
      const isStalled = index === 0 && interval >= 5 && interval < 7;
      for (let order = 0; order < (orderCount * share.value) / totalShare; order++) {
        if (!isStalled && order < capacity) {
          share.recordOutcome("order", 20);
          continue;
        }
        share.recordOrderError();
        if (interval >= 30) refusedCount++;
      }
    }
    GatewayShare.updateShares(gateways, interval * 50, "order");
  }
  assert.equal(refusedCount, 0);
});
