import assert from "node:assert/strict";
import { test } from "node:test";

import { Code, type JorvikClient, type Order, OrderState, type Outcome, RejectReason } from "../src/index.js";
import { Cluster, type ClusterProcess, createClient } from "./support/cluster.js";
import { collectRows, createIds, waitUntil } from "./support/wait.js";

const workerCount = 64;
const initialStock = 10_000_000n;
const scarceStock = 50n;
const initialBalance = 10n ** 12n;
const price = 100n;
const shopperIds = createIds("shopper", workerCount);

/** What the client has answered for one order. */
interface Answer {
  itemId: string;
  shopperId: string;
  outcome: Outcome;
  /** Undefined for a rejected order. */
  state: OrderState | undefined;
  refundedAmount: bigint;
}

/** Places, captures, cancels and refunds orders. Any call that ends without its expected answer fails the test. */
class Workload {
  readonly answers = new Map<string, Answer>();
  /** The number of orders that each worker has completed. */
  readonly completedCounts = shopperIds.map(() => 0);
  resentCount = 0;
  isStopped = false;
  readonly completion: Promise<unknown>;

  constructor(readonly client: JorvikClient) {
    this.completion = Promise.all(shopperIds.map((shopperId, index) => this.#runWorker(shopperId, index)));
  }

  /** Waits until every worker has completed an order that began after this call. */
  async waitForProgress(): Promise<void> {
    const expectedCounts = this.completedCounts.map((count) => count + 2);
    const hasProgress = () => expectedCounts.every((count, index) => (this.completedCounts[index] ?? 0) >= count);
    await Promise.race([
      this.completion,
      waitUntil("every worker has progressed", () => this.isStopped || hasProgress()),
    ]);
  }

  async #runWorker(shopperId: string, workerIndex: number): Promise<void> {
    for (let count = 0; !this.isStopped; this.completedCounts[workerIndex] = ++count) {
      const orderId = `${shopperId}-order-${count}`;
      const itemId = count % 5 === 0 ? "scarce" : "hot";
      const result = await this.client.placeOrder({
        orderId,
        shopperId,
        lines: [{ itemId, quantity: 1 }],
        amount: price,
      });
      if ("error" in result) throw result.error;
      if (result.sendCount > 1) this.resentCount++;
      const answer: Answer = { itemId, shopperId, outcome: result.outcome, state: undefined, refundedAmount: 0n };
      this.answers.set(orderId, answer);
      if (result.status === "committed") {
        assert.equal(result.state, OrderState.HELD);
        answer.state = result.state;
        if (itemId === "hot") await this.#settleOrder(orderId, answer, count + workerIndex);
      } else {
        assert.equal(itemId, "scarce");
        assert([RejectReason.SOLD_OUT, RejectReason.STOCK_RESERVED].includes(result.outcome.rejectReason));
      }
    }
  }

  async #settleOrder(orderId: string, answer: Answer, variant: number): Promise<void> {
    if (variant % 4 === 1) {
      answer.state = OrderState.CANCELLED;
      assert.equal((await this.client.cancelOrder(orderId)).order?.state, answer.state);
    } else if (variant % 4 > 1) {
      answer.state = OrderState.CAPTURED;
      assert.equal((await this.client.captureOrder(orderId)).state, answer.state);
    }
    if (variant % 4 === 3) {
      answer.refundedAmount = 30n;
      const { order } = await this.client.refundOrder({ requestId: orderId, orderId, amount: answer.refundedAmount });
      assert.equal(order?.refundedAmount, answer.refundedAmount);
    }
  }
}

/** Keeps the latest version of each order from the feed. */
class FeedConsumer {
  readonly orders = new Map<string, Order>();
  resolvedTs = 0n;

  async consumeChanges(client: JorvikClient, signal: AbortSignal): Promise<void> {
    for await (const { orders, resolvedTs } of client.watchOrders({}, { signal })) {
      for (const order of orders) {
        const previous = this.orders.get(order.orderId) ?? order;
        assert(order.stateCommitTs >= previous.stateCommitTs && order.refundCommitTs >= previous.refundCommitTs);
        this.orders.set(order.orderId, order);
      }
      assert(resolvedTs >= this.resolvedTs);
      this.resolvedTs = resolvedTs;
    }
  }
}

test("every answer is right while gateways and leaders are killed, paused and drained", async (t) => {
  const cluster = await Cluster.start(t, "--gateways", "2");
  const [first, second] = cluster.gateways;
  assert(first && second);
  const client = createClient(t, cluster.addresses);
  await client.createItems([
    { itemId: "hot", stock: initialStock },
    { itemId: "scarce", stock: scarceStock },
  ]);
  await client.createAccounts(shopperIds.map((shopperId) => ({ shopperId, balance: initialBalance })));

  const feed = new FeedConsumer();
  const feedController = new AbortController();
  const feedCompletion = assert.rejects(feed.consumeChanges(client, feedController.signal), { code: Code.CANCELLED });
  const workload = new Workload(client);
  t.after(() => (workload.isStopped = true));
  await workload.waitForProgress();

  const interruptProcess = async (entry: ClusterProcess, signal: "SIGKILL" | "SIGTERM") => {
    await cluster.stopProcess(entry, signal);
    await workload.waitForProgress();
    cluster.restartProcess(entry);
    if (entry.role === "gateway") await createClient(t, [entry.address]).getSnapshotTimestamp();
    await workload.waitForProgress();
  };
  // Each gateway is killed once, so the feed loses its stream at least once.
  await interruptProcess(first, "SIGKILL");
  await interruptProcess(second, "SIGKILL");
  assert(workload.resentCount > 0, "no order was in flight on a killed gateway");
  await interruptProcess(await cluster.findLeader("hot"), "SIGKILL");
  process.kill(first.pid, "SIGSTOP");
  await workload.waitForProgress();
  process.kill(first.pid, "SIGCONT");
  await interruptProcess(second, "SIGTERM");
  await cluster.waitForRecovery();
  await interruptProcess(await cluster.findLeader(), "SIGKILL");
  workload.isStopped = true;
  await workload.completion;
  t.diagnostic(`${workload.answers.size} orders, of which ${workload.resentCount} were resent`);

  const snapshotTs = await client.getSnapshotTimestamp();
  const orders = new Map((await collectRows(client.listOrders({ snapshotTs }))).map((order) => [order.orderId, order]));
  await checkAnswers(client, workload.answers, orders);
  await Promise.race([feedCompletion, waitUntil("the feed has caught up", () => feed.resolvedTs >= snapshotTs)]);
  assert.deepEqual(feed.orders, orders);
  feedController.abort();
  await feedCompletion;
  await cluster.runCommand("audit");
});

/** Compares the answers with the stored orders, outcomes, stock and balances. */
async function checkAnswers(
  client: JorvikClient,
  answers: Map<string, Answer>,
  orders: Map<string, Order>,
): Promise<void> {
  const stocks = new Map([
    ["hot", initialStock],
    ["scarce", scarceStock],
  ]);
  const balances = new Map(shopperIds.map((shopperId) => [shopperId, initialBalance]));
  for (const [orderId, { itemId, shopperId, outcome, state, refundedAmount }] of answers) {
    const order = orders.get(orderId);
    if (state === undefined) {
      assert.equal(order, undefined);
      assert.deepEqual((await client.getOutcome(orderId)).outcome, outcome);
      continue;
    }
    assert.deepEqual([order?.commitTs, order?.state, order?.refundedAmount], [outcome.commitTs, state, refundedAmount]);
    if (state === OrderState.CANCELLED) continue;
    stocks.set(itemId, (stocks.get(itemId) ?? 0n) - 1n);
    balances.set(shopperId, (balances.get(shopperId) ?? 0n) - price + refundedAmount);
  }
  assert.deepEqual(
    [...orders.keys()].filter((orderId) => !answers.has(orderId)),
    [],
  );
  const { items, accounts } = await client.readSnapshot({ itemIds: [...stocks.keys()], shopperIds });
  assert.deepEqual(new Map(items.map(({ itemId, stock }) => [itemId, stock])), stocks);
  assert.deepEqual(new Map(accounts.map(({ shopperId, balance }) => [shopperId, balance])), balances);
  assert.equal(stocks.get("scarce"), 0n);
}
