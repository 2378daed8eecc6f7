// Places orders at a fixed rate from one process, and checks the stock afterwards. It writes to the cluster.
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { createHistogram } from "node:perf_hooks";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";

import { JorvikClient } from "../src/index.js";

const { values: flags } = parseArgs({
  options: {
    address: { type: "string", default: "127.0.0.1:7400" },
    rate: { type: "string", default: "50000" },
    seconds: { type: "string", default: "20" },
  },
});
const rate = Number(flags.rate);
const orderCount = rate * Number(flags.seconds);
const itemCount = 1000;
const shopperCount = 100_000;
const createBatchSize = 5000;
const runId = randomUUID().slice(0, 8);

const store = new JorvikClient({ addresses: flags.address.split(",") });
const itemIds = Array.from({ length: itemCount }, (_, index) => `${runId}-item-${index}`);
await store.createItems(itemIds.map((itemId) => ({ itemId, stock: orderCount })));
for (let first = 0; first < shopperCount; first += createBatchSize) {
  const shopperIds = Array.from({ length: createBatchSize }, (_, offset) => `${runId}-shopper-${first + offset}`);
  await store.createAccounts(shopperIds.map((shopperId) => ({ shopperId, balance: 1e12 })));
}

const counts = { committed: 0, rejected: 0, aborted: 0, refused: 0, unknown: 0 };
const latenciesUs = createHistogram();
const startCpuUsage = process.cpuUsage();
const startTime = performance.now();
let sendCount = 0;

/** The latency counts from the scheduled time, so it includes any delay of this process. */
async function placeOrder(index: number): Promise<void> {
  const result = await store.placeOrder({
    orderId: `${runId}-order-${index}`,
    shopperId: `${runId}-shopper-${Math.floor(Math.random() * shopperCount)}`,
    // The cube gives a tenth of the orders to the first item.
    lines: [{ itemId: `${runId}-item-${Math.floor(Math.random() ** 3 * itemCount)}`, quantity: 1 }],
    amount: 1999,
  });
  counts[result.status]++;
  sendCount += result.sendCount;
  latenciesUs.record(Math.max(1, Math.round(1000 * (performance.now() - startTime - (1000 * index) / rate))));
}

for (let index = 0; latenciesUs.count < orderCount;) {
  const dueCount = Math.min(orderCount, ((performance.now() - startTime) * rate) / 1000);
  while (index < dueCount) void placeOrder(index++);
  await sleep(1);
}
const elapsedSeconds = (performance.now() - startTime) / 1000;
const { user, system } = process.cpuUsage(startCpuUsage);
console.log({
  ...counts,
  sendCount,
  committedPerSecond: Math.round(counts.committed / elapsedSeconds),
  p50Ms: latenciesUs.percentile(50) / 1000,
  p99Ms: latenciesUs.percentile(99) / 1000,
  cpuUsPerOrder: Number(((user + system) / orderCount).toFixed(1)),
});

const { items } = await store.readSnapshot({ itemIds });
store.close();
const soldCount = Number(items.reduce((sum, item) => sum + item.totalSupplied - item.stock, 0n));
assert(soldCount >= counts.committed && soldCount <= counts.committed + counts.unknown, `${soldCount} units were sold`);
