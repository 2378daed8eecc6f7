import assert from "node:assert/strict";
import dns from "node:dns/promises";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";

import { Code, type JorvikClient, OrderState, RejectReason, timestampDate } from "../src/index.js";
import { Cluster, createClient, createTemporaryDirectory, runJorvik } from "./support/cluster.js";
import { collectRows, createIds, testTimeoutMs, waitUntil } from "./support/wait.js";

function createOrder(orderId: string, itemId: string, quantity = 1) {
  return { orderId, shopperId: "alice", lines: [{ itemId, quantity }], amount: 100 * quantity };
}

test("a shop's calls, with TLS and a token", async (t) => {
  const directory = await createTemporaryDirectory(t);
  const [caDirectory, certDirectory, tokenFile] = [
    join(directory, "ca"),
    join(directory, "certs"),
    join(directory, "tokens"),
  ];
  await runJorvik(
    "cert",
    "create",
    "--ca-dir",
    caDirectory,
    "--cert-dir",
    certDirectory,
    "--host",
    "127.0.0.1",
    "--host",
    "localhost",
  );
  const token = (
    await runJorvik("token", "create", "--token-file", tokenFile, "--name", "shop", "--role", "admin")
  ).trim();
  const { addresses } = await Cluster.start(t, "--cert-dir", certDirectory, `--gateway-flag=--token-file=${tokenFile}`);
  const tls = { ca: await readFile(join(caDirectory, "ca.crt")) };
  const client = createClient(t, addresses, { tls, token });
  const largeBalance = 2n ** 60n + 1n;
  await client.createAccounts([{ shopperId: "alice", balance: largeBalance }]);

  await t.test("TLS verifies a host name, and a wrong token is refused", async () => {
    const names = addresses.map((address) => address.replace("127.0.0.1", "localhost"));
    const result = await createClient(t, names, { tls, token: "wrong" }).placeOrder(createOrder("denied", "lamp"));
    assert(result.status === "refused");
    assert.equal(result.error.code, Code.UNAUTHENTICATED);
  });

  await t.test("TLS refuses another authority's certificate, and another host's", async (t) => {
    const expectRefusal = (client: JorvikClient, cause: string) =>
      waitUntil(`the error names ${cause}`, async () => {
        const result = await client.placeOrder(createOrder("untrusted", "lamp"));
        assert(result.status === "refused" && result.sendCount === 0);
        return result.error.message.includes(cause);
      });
    await expectRefusal(createClient(t, addresses, { tls: {}, token, timeoutMs: 500 }), "unable to verify");
    t.mock.method(dns, "lookup", () => Promise.resolve([{ address: "127.0.0.1", family: 4 }]));
    for (const host of ["other.test", "127.0.0.2"]) {
      const names = addresses.map((address) => address.replace("127.0.0.1", host));
      await expectRefusal(createClient(t, names, { tls, token, timeoutMs: 500 }), "does not match certificate");
    }
  });

  await t.test("an order is placed once, captured and refunded", async () => {
    assert.deepEqual(await client.createItems([{ itemId: "lamp", stock: 3 }]), []);
    assert.deepEqual(await client.createCoupons(["WELCOME"]), []);
    assert.deepEqual(await client.createCoupons(["WELCOME"]), ["WELCOME"]);
    const plain = createOrder("paid", "lamp", 2);
    const lines = plain.lines.map((line) => ({ ...line, amount: plain.amount }));
    const request = { ...plain, lines, couponCode: "WELCOME", metadata: { channel: "app" } };
    const [placed, repeated] = [await client.placeOrder(request), await client.placeOrder(request)];
    assert(placed.status === "committed" && repeated.status === "committed");
    assert.deepEqual([repeated.outcome, repeated.state], [placed.outcome, OrderState.HELD]);
    const changed = await client.placeOrder({ ...request, metadata: {} });
    assert(changed.status === "refused" && changed.error.code === Code.ALREADY_EXISTS);

    const { state, metadata, lines: capturedLines } = await client.captureOrder("paid");
    assert.deepEqual([state, metadata, capturedLines[0]?.amount], [OrderState.CAPTURED, request.metadata, 200n]);
    await assert.rejects(client.cancelOrder("paid"), { code: Code.FAILED_PRECONDITION, isUnknown: false });
    const refund = {
      requestId: "refund",
      orderId: "paid",
      amount: 50,
      returnedLines: [{ itemId: "lamp", quantity: 1 }],
    };
    assert.equal((await client.refundOrder(refund)).commitTs, (await client.refundOrder(refund)).commitTs);
    assert.equal((await client.getOrder({ orderId: "paid" })).refundedAmount, 50n);
    assert.deepEqual(await client.getOutcome("paid"), {
      status: "committed",
      outcome: placed.outcome,
      state: OrderState.CAPTURED,
    });

    const rows = await client.readSnapshot({ itemIds: ["lamp"], shopperIds: ["alice"], couponCodes: ["WELCOME"] });
    assert.deepEqual(
      [rows.items[0]?.stock, rows.accounts[0]?.balance, rows.coupons[0]?.redeemedByOrderId],
      [2n, largeBalance - 150n, "paid"],
    );
    // A timestamp that lost its last bit would select the same snapshot twice.
    const readAt = async (snapshotTs: bigint) => (await client.getItem({ itemId: "lamp", snapshotTs })).stock;
    assert.deepEqual([await readAt(placed.outcome.commitTs - 1n), await readAt(placed.outcome.commitTs)], [3n, 1n]);
  });

  await t.test("a hold is extended and released in part", async () => {
    await client.createItems([{ itemId: "bowl", stock: 2 }]);
    await client.placeOrder({ ...createOrder("changed", "bowl", 2), holdTimeoutMs: 60_000, saleId: "week-1" });
    const expiresAt = new Date(Date.now() + 3_600_000);
    const extended = await client.extendHold({ orderId: "changed", expiresAt });
    assert.equal(extended.order?.expiresAt?.seconds, BigInt(Math.floor(expiresAt.getTime() / 1000)));
    const returnedLines = [{ itemId: "bowl", quantity: 1 }];
    const released = await client.releaseOrder({ requestId: "release", orderId: "changed", amount: 50, returnedLines });
    assert.deepEqual([released.order?.releasedAmount, (await client.getItem({ itemId: "bowl" })).stock], [50n, 1n]);
    await client.cancelOrder("changed");
    const { totals, items } = await client.getSaleSummary({ saleId: "week-1" });
    assert.deepEqual([totals?.cancelledAmount, totals?.releasedAmount, items[0]?.cancelledUnits], [150n, 50n, 1n]);
    await assert.rejects(client.extendHold({ orderId: "changed", expiresAt }), { code: Code.FAILED_PRECONDITION });
  });

  await t.test("orders are rejected, aborted, cancelled, or free only if they say so", async () => {
    await client.createItems([{ itemId: "rug", stock: 1 }]);
    const soldOut = await client.placeOrder(createOrder("sold-out", "rug", 2));
    assert(soldOut.status === "rejected");
    assert.deepEqual([soldOut.outcome.rejectReason, soldOut.outcome.itemId], [RejectReason.SOLD_OUT, "rug"]);

    await assert.rejects(client.getOutcome("late"), { code: Code.NOT_FOUND });
    assert.equal((await client.resolveOrder("late")).status, "aborted");
    assert.equal((await client.placeOrder(createOrder("late", "rug"))).status, "aborted");

    const free = { ...createOrder("free", "rug"), amount: 0 };
    const unconfirmed = await client.placeOrder(free);
    assert("error" in unconfirmed && unconfirmed.error.code === Code.INVALID_ARGUMENT);
    assert.equal((await client.placeOrder({ ...free, isFree: true })).status, "committed");
    assert.equal((await client.cancelOrder("free")).order?.state, OrderState.CANCELLED);
    assert.equal((await client.getItem({ itemId: "rug" })).stock, 1n);
    await assert.rejects(client.getItem({ itemId: "absent" }), { code: Code.NOT_FOUND });
  });

  await t.test("catalog changes apply once, and reach a watch", async () => {
    await client.createItems([{ itemId: "desk", stock: 0 }]);
    await client.createAccounts([{ shopperId: "bob", balance: 0 }]);
    const controller = new AbortController();
    const watch = client.watchItems(["desk"], controller);
    assert.equal((await watch.next()).value?.items[0]?.stock, 0n);
    for (let repetition = 0; repetition < 2; repetition++) {
      await client.adjustStock({ requestId: "delivery", itemId: "desk", delta: 5 });
      await client.adjustBalance({ requestId: "top-up", shopperId: "bob", delta: 7 });
    }
    while ((await watch.next()).value?.items[0]?.stock !== 5n);
    controller.abort();
    await assert.rejects(watch.next(), { code: Code.CANCELLED });
    assert.equal((await client.readSnapshot({ shopperIds: ["bob"] })).accounts[0]?.balance, 7n);

    const closesAt = new Date("2100-01-01T00:00:00.123Z");
    await client.setAvailability({ requestId: "pause", itemIds: ["desk"], paused: true, closesAt });
    assert.equal((await client.getItem({ itemId: "desk" })).paused, true);
    await client.setAvailability({ requestId: "resume", itemIds: ["desk"], paused: false });
    const item = await client.getItem({ itemId: "desk" });
    assert.deepEqual([item.stock, item.paused, item.closesAt && timestampDate(item.closesAt)], [5n, false, closesAt]);
    assert.deepEqual(
      (await client.batchGetItems({ itemIds: ["absent", "desk"], maxStalenessMs: 1 })).items.map(
        ({ itemId }) => itemId,
      ),
      ["desk"],
    );
  });

  await t.test("concurrent calls, batches and listings give each order its own answer", async () => {
    await client.createItems([{ itemId: "mug", stock: 1000 }]);
    const cursor = await client.getSnapshotTimestamp();
    const orderIds = createIds("mug", 600);
    await Promise.all(orderIds.map((orderId) => client.placeOrder(createOrder(orderId, "mug"))));
    const cancelled = await Promise.all(orderIds.slice(0, 50).map((orderId) => client.cancelOrder(orderId)));
    const read = await Promise.all(
      orderIds.slice(0, 50).map((orderId) => client.readSnapshot({ orderIds: [orderId] })),
    );
    assert.deepEqual(
      cancelled.map(({ order }) => order?.orderId),
      orderIds.slice(0, 50),
    );
    assert.deepEqual(
      read.map(({ orders }) => orders),
      cancelled.map(({ order }) => [order]),
    );

    const captured = await client.batchCaptureOrders(["mug-0", "mug-50"]);
    assert.deepEqual(
      captured.map(({ state, error }) => error?.code ?? state),
      [Code.FAILED_PRECONDITION, OrderState.CAPTURED],
    );
    assert.deepEqual(await client.batchCancelOrders(["mug-51"]), [{ orderId: "mug-51", state: OrderState.CANCELLED }]);

    const changed = await collectRows(client.listOrders({ changedAfterTs: cursor }));
    assert.deepEqual(changed.map(({ orderId }) => orderId).sort(), orderIds.toSorted());
    assert.equal((await collectRows(client.listOrders({ itemId: "mug", state: OrderState.CANCELLED }))).length, 51);
    assert.equal((await collectRows(client.listHolds())).filter(({ state }) => state === OrderState.HELD).length, 548);
    const items = await collectRows(client.listItems({ snapshotTs: cursor, pageSize: 1 }));
    assert.equal(items.find(({ itemId }) => itemId === "mug")?.stock, 1000n);
    assert.deepEqual((await collectRows(client.listAccounts())).map(({ shopperId }) => shopperId).sort(), [
      "alice",
      "bob",
    ]);
    assert.deepEqual(
      (await collectRows(client.listCoupons())).map(({ couponCode }) => couponCode),
      ["WELCOME"],
    );
  });

  await t.test("corrections reject orders, and are in the ledger", async () => {
    await client.createItems([{ itemId: "vase", stock: 1 }]);
    await client.createAccounts([{ shopperId: "bot", balance: 1000 }]);
    await client.createCoupons(["LEAKED"]);
    const requireRejection = async (expected: RejectReason, fields: { couponCode?: string; shopperId?: string }) => {
      const result = await client.placeOrder({ ...createOrder(`vase-${expected}`, "vase"), ...fields });
      assert.equal(result.status === "rejected" && result.outcome.rejectReason, expected);
    };
    assert.deepEqual((await client.revokeCoupons(["LEAKED", "absent"])).notFound, ["absent"]);
    await requireRejection(RejectReason.COUPON_REVOKED, { couponCode: "LEAKED" });
    await client.setAccountsBlocked({ requestId: "bots", shopperIds: ["bot"], blocked: true });
    await requireRejection(RejectReason.ACCOUNT_BLOCKED, { shopperId: "bot" });
    await client.placeOrder(createOrder("vase", "vase"));
    await client.adjustStock({ requestId: "count", itemId: "vase", delta: -1, allowShortfall: true, reason: "broken" });
    assert.equal((await client.getItem({ itemId: "vase" })).shortfall, 1n);
    const entries = [];
    for await (const { reason, delta } of client.listLedgerEntries({ itemId: "vase" })) entries.push([reason, delta]);
    assert.deepEqual(entries, [["broken", -1n]]);
  });

  await t.test("a shopper reads the balance and the newest orders", async () => {
    await client.createItems([{ itemId: "pen", stock: 3 }]);
    await client.createAccounts([{ shopperId: "carol", balance: 100 }]);
    for (const orderId of ["b", "c", "a"]) {
      await client.placeOrder({ ...createOrder(orderId, "pen"), shopperId: "carol", amount: 10 });
    }
    assert.equal((await client.getAccount({ shopperId: "carol" })).balance, 70n);
    await assert.rejects(client.getAccount({ shopperId: "absent" }), { code: Code.NOT_FOUND });
    const orderIds = [];
    for await (const order of client.listOrders({ shopperId: "carol", newestFirst: true, pageSize: 2 })) {
      orderIds.push(order.orderId);
    }
    assert.deepEqual(orderIds, ["a", "c", "b"]);
  });
});

test("a client stays with one cluster", async (t) => {
  const [original, other] = await Promise.all([Cluster.start(t), Cluster.start(t)]);
  const [originalGateway, otherGateway] = [original.gateways[0], other.gateways[0]];
  assert(originalGateway && otherGateway);
  const addresses = [originalGateway.address, otherGateway.address];
  const mismatch = { code: Code.PERMISSION_DENIED, isClusterMismatch: true, isUnknown: false };

  // The survey must wait for both gateways, however slow the machine is.
  const mixedClient = createClient(t, addresses, { failoverTimeoutMs: testTimeoutMs });
  await assert.rejects(mixedClient.createCoupons(["MIXED"]), mismatch);
  assert.equal((await mixedClient.placeOrder(createOrder("mixed", "lamp"))).status, "refused");

  // The other cluster's gateway replaces the original one at its address.
  const client = createClient(t, original.addresses);
  const cursor = await client.getSnapshotTimestamp();
  await original.stopProcess(originalGateway, "SIGKILL");
  await other.stopProcess(otherGateway, "SIGKILL");
  const [program, ...args] = otherGateway.command;
  otherGateway.command = [
    program,
    ...args.map((argument) => argument.replace(otherGateway.address, originalGateway.address)),
  ];
  other.restartProcess(otherGateway);
  await assert.rejects(client.getSnapshotTimestamp(), mismatch);
  await assert.rejects(client.createCoupons(["MOVED"]), mismatch);
  const result = await client.placeOrder(createOrder("moved", "lamp"));
  assert(result.status === "refused" && result.error.isClusterMismatch);
  await assert.rejects(client.watchOrders({ afterTs: cursor }).next(), { ...mismatch, code: Code.OUT_OF_RANGE });

  const newClient = createClient(t, original.addresses);
  assert.deepEqual(await collectRows(newClient.listCoupons()), []);
  await assert.rejects(newClient.getOutcome("moved"), { code: Code.NOT_FOUND });
  assert.notEqual(newClient.clusterId, client.clusterId);
  // A commit timestamp has no cluster's tag, so the client must not name its own cluster for such a cursor.
  await assert.rejects(newClient.watchOrders({ afterTs: 1n }).next(), { code: Code.OUT_OF_RANGE });
});
