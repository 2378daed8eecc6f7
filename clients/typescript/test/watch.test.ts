import assert from "node:assert/strict";
import { test } from "node:test";

import { Metadata } from "@grpc/grpc-js";

import { Code } from "../src/index.js";
import { createClient } from "./support/cluster.js";
import { MockGateway } from "./support/mock-gateway.js";
import { waitUntil } from "./support/wait.js";

test("the feed resumes from its last response, and cancels its stream when the loop ends", async (t) => {
  const gateway = await MockGateway.start(t);
  const client = createClient(t, [gateway.address]);
  const firstTs = 2n ** 63n + 1n;
  const cursors: [bigint, string, string][] = [];
  let isCancelled = false;
  gateway.serveFeed((stream) => {
    const { afterTs, resumeToken, clusterId } = stream.request;
    stream.write({ resolvedTs: afterTs + 1n, resumeToken: `${resumeToken}x` });
    if (cursors.push([afterTs, resumeToken, clusterId]) === 1) stream.end();
    else stream.on("cancelled", () => (isCancelled = true));
  });
  let responseCount = 0;
  for await (const { resolvedTs } of client.watchOrders({ afterTs: firstTs })) {
    assert.equal(resolvedTs, firstTs + BigInt(++responseCount));
    if (responseCount === 2) break;
  }
  assert.deepEqual(cursors, [
    [firstTs, "", "0000000000000000"],
    [firstTs + 1n, "x", client.clusterId],
  ]);
  await waitUntil("the second stream is cancelled", () => isCancelled);
});

test("the feed throws once its streams have failed for timeoutMs", async (t) => {
  const gateway = await MockGateway.start(t);
  gateway.serveFeed((stream) => stream.emit("error", { code: Code.UNAVAILABLE }));
  const client = createClient(t, [gateway.address], { timeoutMs: 200 });
  await assert.rejects(client.watchOrders().next(), { code: Code.UNAVAILABLE });
});

test("the feed waits beyond timeoutMs while a gateway accepts its streams", async (t) => {
  const gateway = await MockGateway.start(t);
  let streamCount = 0;
  gateway.serveFeed((stream) => {
    stream.sendMetadata(new Metadata());
    if (++streamCount > 3) stream.write({ resolvedTs: 7n });
    else setTimeout(() => stream.emit("error", { code: Code.UNAVAILABLE }), 600);
  });
  const feed = createClient(t, [gateway.address], { timeoutMs: 500 }).watchOrders();
  assert.equal((await feed.next()).value?.resolvedTs, 7n);
  await feed.return();
});
