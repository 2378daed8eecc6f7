import assert from "node:assert/strict";
import dns from "node:dns/promises";
import { getEventListeners } from "node:events";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Code, type OrderResult } from "../src/index.js";
import { createClient } from "./support/cluster.js";
import { MockGateway } from "./support/mock-gateway.js";
import { createIds, testTimeoutMs, waitUntil } from "./support/wait.js";

function createOrder(orderId = "order-1", amount = 1) {
  return { orderId, shopperId: "alice", lines: [{ itemId: "lamp", quantity: 1 }], amount };
}

function summarizeResult(result: OrderResult): [string, Code, number] {
  return [result.status, "error" in result ? result.error.code : Code.OK, result.sendCount];
}

test("concurrent orders share messages, and each gets its own result", async (t) => {
  const gateway = await MockGateway.start(t);
  gateway.handleOrder = () => sleep(Math.random() * 5, Code.OK);
  const client = createClient(t, [gateway.address]);
  const results = await Promise.all(
    createIds("order", 5000).map((id, index) => client.placeOrder(createOrder(id, index))),
  );
  for (const [index, result] of results.entries()) {
    assert(result.status === "committed");
    assert.equal(result.outcome.commitTs, 2n ** 63n + BigInt(index));
  }
  assert.deepEqual(
    gateway.batches.map((batch) => batch.length),
    [2048, 2048, 904],
  );
});

test("an oversized order is refused alone", async (t) => {
  const gateway = await MockGateway.start(t);
  const client = createClient(t, [gateway.address]);
  const saleIds = [600_000, 600_000, 5_000_000, 0].map((length) => "x".repeat(length));
  const results = await Promise.all(saleIds.map((saleId) => client.placeOrder({ ...createOrder(), saleId })));
  assert.deepEqual(
    results.map(({ status }) => status),
    ["committed", "committed", "refused", "committed"],
  );
  assert.equal(gateway.batches.length, 3);
});

test("an order is refused only if no send may take effect", async (t) => {
  const gateway = await MockGateway.start(t);
  const client = createClient(t, [gateway.address]);
  // An object ends the stream with its code, without a result for the order.
  const cases: [(Code | { code: Code; details?: string })[], string][] = [
    [[Code.RESOURCE_EXHAUSTED, Code.UNAVAILABLE, { code: Code.UNAVAILABLE }, Code.OK], "committed"],
    [[{ code: Code.INTERNAL, details: "Received RST_STREAM with code 2" }, Code.OK], "committed"],
    [[Code.RESOURCE_EXHAUSTED, Code.INVALID_ARGUMENT], "refused"],
    [[Code.UNAVAILABLE, Code.INVALID_ARGUMENT], "unknown"],
    [[{ code: Code.RESOURCE_EXHAUSTED }, Code.PERMISSION_DENIED], "unknown"],
    [[Code.UNAVAILABLE, Code.ALREADY_EXISTS], "refused"],
    [[Code.INTERNAL], "unknown"],
    // Only the first of these two streams has given results, and so has passed the check of the token.
    [[{ code: Code.UNAUTHENTICATED }], "unknown"],
    [[{ code: Code.UNAUTHENTICATED }], "refused"],
  ];
  for (const [answers, expectedStatus] of cases) {
    gateway.batches.length = 0;
    gateway.handleOrder = (_, stream) => {
      const answer = answers[gateway.orders.length - 1] ?? Code.DATA_LOSS;
      if (typeof answer === "number") return answer;
      stream.emit("error", answer);
      return "ignore";
    };
    const request = createOrder();
    const result = client.placeOrder(request);
    request.amount = 2;
    const last = answers.at(-1);
    const expectedCode = typeof last === "object" ? last.code : last;
    assert.deepEqual(summarizeResult(await result), [expectedStatus, expectedCode, answers.length]);
    assert.deepEqual(
      gateway.orders.map(({ orderId, amount }) => [orderId, amount]),
      answers.map(() => ["order-1", 1n]),
    );
  }
});

test("an order that reaches no gateway is refused at its timeout, with the cause", async (t) => {
  const gateway = await MockGateway.start(t);
  gateway.stop();
  const client = createClient(t, [gateway.address], { timeoutMs: 300 });
  await waitUntil("an attempt to connect has failed within the timeout", async () => {
    const result = await client.placeOrder(createOrder());
    assert.deepEqual(summarizeResult(result), ["refused", Code.DEADLINE_EXCEEDED, 0]);
    return result.status === "refused" && result.error.message.includes("ECONNREFUSED");
  });
});

test("an order without a result is unknown at its timeout", async (t) => {
  const gateway = await MockGateway.start(t);
  gateway.handleOrder = () => "ignore";
  const client = createClient(t, [gateway.address], { timeoutMs: 300 });
  await waitUntil("an order has been sent within the timeout", async () => {
    const result = await client.placeOrder(createOrder());
    if (result.sendCount > 0) assert.deepEqual(summarizeResult(result), ["unknown", Code.DEADLINE_EXCEEDED, 1]);
    return result.sendCount > 0;
  });
});

test("a signal or close ends a sent order as unknown, and keeps a queued one from being sent", async (t) => {
  const gateway = await MockGateway.start(t);
  gateway.handleOrder = ({ orderId }) => (orderId === "answered" ? Code.OK : "ignore");
  const client = createClient(t, [gateway.address]);
  const controller = new AbortController();
  const { signal } = controller;
  const aborted = client.placeOrder(createOrder("aborted"), { signal });
  const closed = client.placeOrder(createOrder("closed"));
  await waitUntil("both orders have arrived", () => gateway.orders.length === 2);
  const queued = client.placeOrder(createOrder("queued"), { signal });
  controller.abort();
  assert.deepEqual(summarizeResult(await aborted), ["unknown", Code.CANCELLED, 1]);
  assert.deepEqual(summarizeResult(await queued), ["refused", Code.CANCELLED, 0]);
  assert.deepEqual(summarizeResult(await client.placeOrder(createOrder(), { signal })), ["refused", Code.CANCELLED, 0]);

  const unusedSignal = new AbortController().signal;
  await client.placeOrder(createOrder("answered"), { signal: unusedSignal });
  assert.deepEqual(getEventListeners(unusedSignal, "abort"), []);
  assert.deepEqual(
    gateway.orders.map(({ orderId }) => orderId),
    ["aborted", "closed", "answered"],
  );

  client.close();
  assert.deepEqual(summarizeResult(await closed), ["unknown", Code.CANCELLED, 1]);
  assert.deepEqual(summarizeResult(await client.placeOrder(createOrder())), ["refused", Code.CANCELLED, 0]);
  await assert.rejects(client.captureOrder("order-1"), { code: Code.CANCELLED, isUnknown: false });
});

test("maxPendingOrders refuses further orders until one has ended", async (t) => {
  const client = createClient(t, [(await MockGateway.start(t)).address], { maxPendingOrders: 2 });
  const results = await Promise.all(createIds("order", 3).map((id) => client.placeOrder(createOrder(id))));
  assert.deepEqual(results.map(summarizeResult), [
    ["committed", Code.OK, 1],
    ["committed", Code.OK, 1],
    ["refused", Code.RESOURCE_EXHAUSTED, 0],
  ]);
  assert.equal((await client.placeOrder(createOrder())).status, "committed");
});

test("a draining stream is half-closed, and still answers its orders", async (t) => {
  const gateway = await MockGateway.start(t);
  const client = createClient(t, [gateway.address]);
  gateway.handleOrder = async (_, stream) => {
    stream.write({ draining: true });
    await new Promise((resolve) => stream.on("end", resolve));
    return Code.OK;
  };
  for (const orderId of createIds("order", 2)) {
    assert.deepEqual(summarizeResult(await client.placeOrder(createOrder(orderId))), ["committed", Code.OK, 1]);
  }
});

test("a stream without answers is replaced while its address passes health checks", async (t) => {
  const gateway = await MockGateway.start(t);
  const client = createClient(t, [gateway.address]);
  let firstStream: unknown;
  gateway.handleOrder = (_, stream) => (stream === (firstStream ??= stream) ? Code.UNAVAILABLE : Code.OK);
  assert.equal((await client.placeOrder(createOrder())).status, "committed");
});

test("the orders of a silent stream are resent once its replacement answers", async (t) => {
  const gateway = await MockGateway.start(t);
  const client = createClient(t, [gateway.address]);
  let firstStream: unknown;
  gateway.handleOrder = (_, stream) => (stream === (firstStream ??= stream) ? "ignore" : Code.OK);
  const results = [client.placeOrder(createOrder())];
  const timer = setInterval(() => results.push(client.placeOrder(createOrder(`later-${results.length}`))), 200);
  await results[0];
  clearInterval(timer);
  for (const result of results) assert.equal((await result).status, "committed");
});

test("an order leaves a gateway that answers neither it nor health checks", async (t) => {
  const gateways = [await MockGateway.start(t), await MockGateway.start(t)];
  for (const gateway of gateways) {
    gateway.handleOrder = () => {
      // The gateway that receives the first send stops responding.
      if (!gateways.some((each) => each.ignoresHealthChecks)) gateway.ignoresHealthChecks = true;
      return gateway.ignoresHealthChecks ? "ignore" : Code.OK;
    };
  }
  const client = createClient(
    t,
    gateways.map(({ address }) => address),
  );
  assert.equal((await client.placeOrder(createOrder())).status, "committed");
  assert(gateways.every(({ orders }) => orders.length > 0));
});

test("orders avoid a slow gateway", async (t) => {
  const [fast, slow] = [await MockGateway.start(t), await MockGateway.start(t)];
  slow.handleOrder = () => "ignore";
  const client = createClient(t, [fast.address, slow.address], { failoverTimeoutMs: testTimeoutMs });
  await waitUntil("a burst that exceeds the slow gateway's backlog avoids it", async () => {
    const [fastCount, slowCount] = [fast.orders.length, slow.orders.length];
    const burst = createIds("order", slowCount + 10);
    for (const orderId of burst) void client.placeOrder(createOrder(orderId));
    const expectedCount = fastCount + slowCount + burst.length;
    await waitUntil("the burst has arrived", () => fast.orders.length + slow.orders.length === expectedCount);
    return slowCount > 0 && slow.orders.length === slowCount;
  });
});

test("each IP address of a name is a gateway, and the name is resolved again when all have failed", async (t) => {
  const first = await MockGateway.start(t, "127.0.0.2");
  const port = Number(first.address.split(":")[1]);
  const [second, third] = [
    await MockGateway.start(t, "127.0.0.3", port),
    await MockGateway.start(t, "127.0.0.4", port),
  ];
  let ips = ["127.0.0.2", "127.0.0.3"];
  t.mock.method(dns, "lookup", () => Promise.resolve(ips.map((address) => ({ address, family: 4 }))));
  const client = createClient(t, [`gateways.test:${port}`]);
  await waitUntil("both gateways have received an order", async () => {
    assert.equal((await client.placeOrder(createOrder())).status, "committed");
    return first.orders.length > 0 && second.orders.length > 0;
  });
  ips = ["127.0.0.4"];
  first.stop();
  second.stop();
  assert.equal((await client.placeOrder(createOrder())).status, "committed");
  assert.notEqual(third.orders.length, 0);
});
