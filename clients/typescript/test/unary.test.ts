import assert from "node:assert/strict";
import { test } from "node:test";

import { CatalogService, Code, JorvikError, OrderService, OrderState } from "../src/index.js";
import { createClient } from "./support/cluster.js";
import { MockGateway } from "./support/mock-gateway.js";
import { createIds, waitUntil } from "./support/wait.js";

const methods = OrderService.method;

test("an error is unknown only if it is a write's, and an earlier send may yet take effect", async (t) => {
  const gateway = await MockGateway.start(t);
  const client = createClient(t, [gateway.address]);
  let codes: Code[] = [];
  const takeCode = () => codes.shift() ?? Code.DATA_LOSS;
  gateway.serveMethod(methods.captureOrder, takeCode);
  gateway.serveMethod(methods.refundOrder, takeCode);
  gateway.serveMethod(methods.getOutcome, takeCode);
  const capture = () => client.captureOrder("order-1");
  const refund = () => client.refundOrder({ requestId: "refund-1", orderId: "order-1", amount: 1 });
  const read = () => client.getOutcome("order-1");
  const cases: [() => Promise<unknown>, Code[], boolean][] = [
    [capture, [Code.RESOURCE_EXHAUSTED, Code.NOT_FOUND], false],
    [capture, [Code.UNAVAILABLE, Code.NOT_FOUND], true],
    [capture, [Code.UNAVAILABLE, Code.FAILED_PRECONDITION], false],
    [refund, [Code.UNAVAILABLE, Code.NOT_FOUND], false],
    [refund, [Code.UNAVAILABLE, Code.PERMISSION_DENIED], true],
    [refund, [Code.PERMISSION_DENIED], false],
    [read, [Code.UNAVAILABLE, Code.INTERNAL], false],
  ];
  for (const [call, answers, isUnknown] of cases) {
    codes = [...answers];
    await assert.rejects(call, { name: "JorvikError", code: answers.at(-1), isUnknown });
  }
});

test("an absent coupon is unknown while an earlier send may yet revoke it", async (t) => {
  const gateway = await MockGateway.start(t);
  const client = createClient(t, [gateway.address]);
  const codes: Code[] = [];
  gateway.serveMethod(
    CatalogService.method.revokeCoupons,
    ({ couponCodes }) => codes.pop() ?? { notFound: couponCodes.filter((code) => code === "absent") },
  );
  codes.push(Code.UNAVAILABLE);
  await assert.rejects(client.revokeCoupons(["leaked", "absent"]), { code: Code.NOT_FOUND, isUnknown: true });
  codes.push(Code.UNAVAILABLE);
  assert.deepEqual((await client.revokeCoupons(["leaked"])).notFound, []);
  codes.push(Code.RESOURCE_EXHAUSTED);
  assert.deepEqual((await client.revokeCoupons(["leaked", "absent"])).notFound, ["absent"]);
});

test("concurrent captures share a message, and one that it does not settle is sent alone", async (t) => {
  const gateway = await MockGateway.start(t);
  const client = createClient(t, [gateway.address]);
  let singleCount = 0;
  gateway.serveMethod(methods.captureOrder, ({ orderId }) => {
    singleCount++;
    return orderId === "lost" ? Code.NOT_FOUND : { order: { orderId } };
  });
  gateway.serveMethod(methods.batchCaptureOrders, ({ orderIds }) => ({
    results: orderIds.map((orderId) => (orderId === "lost" ? { errorCode: Code.UNAVAILABLE } : { order: { orderId } })),
  }));
  const orderIds = createIds("order", 100);
  await waitUntil("the shared message has been answered within its timeout", async () => {
    singleCount = 0;
    const captures = Promise.all(orderIds.map((orderId) => client.captureOrder(orderId)));
    const error = await client.captureOrder("lost").catch((error: unknown) => error);
    assert.deepEqual(
      (await captures).map((order) => order.orderId),
      orderIds,
    );
    assert(error instanceof JorvikError && error.code === Code.NOT_FOUND);
    // The first 15 calls are below the threshold of sharing.
    if (singleCount === 16) assert(error.isUnknown);
    return singleCount === 16;
  });
});

test("a batch resends only the orders that can be retried", async (t) => {
  const gateway = await MockGateway.start(t);
  const client = createClient(t, [gateway.address]);
  const codesById = new Map([
    ["captured", [Code.OK]],
    ["absent", [Code.NOT_FOUND]],
    ["delayed", [Code.RESOURCE_EXHAUSTED, Code.UNAVAILABLE, Code.OK]],
    ["lost", [Code.UNAVAILABLE, Code.NOT_FOUND]],
  ]);
  gateway.serveMethod(methods.batchCaptureOrders, ({ orderIds }) => ({
    results: orderIds.map((orderId) => ({
      errorCode: codesById.get(orderId)?.shift() ?? Code.DATA_LOSS,
      state: OrderState.CAPTURED,
    })),
  }));
  const results = await client.batchCaptureOrders([...codesById.keys()]);
  assert.deepEqual(
    results.map(({ orderId, state, error }) => [orderId, state, error?.code, error?.isUnknown]),
    [
      ["captured", OrderState.CAPTURED, undefined, undefined],
      ["absent", undefined, Code.NOT_FOUND, false],
      ["delayed", OrderState.CAPTURED, undefined, undefined],
      ["lost", undefined, Code.NOT_FOUND, true],
    ],
  );
});

test("a listing renews its snapshot while its consumer is slow", async (t) => {
  const gateway = await MockGateway.start(t);
  const client = createClient(t, [gateway.address]);
  const requestedSnapshots: bigint[] = [];
  gateway.serveMethod(methods.listHolds, ({ snapshotTs }) => {
    requestedSnapshots.push(snapshotTs);
    return { snapshotTs: 7n, holds: [{ orderId: "order-1" }], nextPageToken: "next" };
  });
  const setInterval = t.mock.method(globalThis, "setInterval");
  const holds = client.listHolds();
  await holds.next();
  const renewal = setInterval.mock.calls.find((call) => call.arguments[1] === 60_000);
  renewal?.arguments[0]();
  await waitUntil("the renewal has arrived", () => requestedSnapshots.includes(7n));
  await holds.return();
});

test("items and their snapshot are read without ReadSnapshot, which the role stock lacks", async (t) => {
  const gateway = await MockGateway.start(t);
  const client = createClient(t, [gateway.address]);
  const { getItem, batchGetItems, listItems } = CatalogService.method;
  gateway.serveMethod(methods.readSnapshot, () => Code.PERMISSION_DENIED);
  gateway.serveMethod(getItem, ({ itemId }) => (itemId === "absent" ? Code.NOT_FOUND : { itemId }));
  gateway.serveMethod(batchGetItems, ({ itemIds }) => ({
    items: itemIds.filter((itemId) => itemId !== "absent").map((itemId) => ({ itemId })),
  }));
  gateway.serveMethod(listItems, () => ({ snapshotTs: 7n }));
  const itemIds = [...createIds("item", 50), ...createIds("item", 50)];
  const items = Promise.all(itemIds.map(async (itemId) => (await client.getItem({ itemId })).itemId));
  await assert.rejects(client.getItem({ itemId: "absent" }), { code: Code.NOT_FOUND });
  assert.deepEqual(await items, itemIds);
  assert.equal(await client.getSnapshotTimestamp(), 7n);
});
