import assert from "node:assert/strict";
import { test } from "node:test";
import { inspect } from "node:util";

import { create } from "@bufbuild/protobuf";

import {
  type ClientOptions,
  Code,
  type Input,
  JorvikClient,
  ListOrdersRequestSchema,
  OrderService,
  type PlaceOrderRequest,
} from "../src/index.js";
import { createClient } from "./support/cluster.js";
import { MockGateway } from "./support/mock-gateway.js";

const line = { itemId: "lamp", quantity: 1 };
const order = { orderId: "order-1", shopperId: "alice", lines: [line], amount: 1999 };

test("an invalid order is refused before it is sent, and the error names the field", async (t) => {
  const gateway = await MockGateway.start(t);
  const client = createClient(t, [gateway.address]);
  const cases: [unknown, RegExp][] = [
    ...[undefined, null, NaN, Infinity, 19.99, "1999", "", false, [], {}].map((amount): [unknown, RegExp] => [
      { ...order, amount },
      /request\.amount is .*, expected an integer/,
    ]),
    [{ orderId: "order-1", shopperId: "alice", lines: [line], isFree: true }, /request\.amount is required/],
    [{ ...order, amount: 2 ** 53 }, /request\.amount is 9007199254740992, expected a bigint/],
    [{ ...order, amount: 2n ** 63n }, /request\.amount is 9223372036854775808n, expected -9223372036854775808 to/],
    [{ ...order, holdTimeoutMs: -1 }, /request\.holdTimeoutMs is -1, expected 0 to 4294967295/],
    [{ ...order, holdTimeoutMs: undefined }, /request\.holdTimeoutMs is undefined/],
    [{ ...order, coupon_code: "WELCOME" }, /request\.coupon_code is an unknown field, expected one of .*couponCode/],
    [{ ...order, lines: [line, { ...line, limit: 1 }] }, /request\.lines\[1\]\.limit is an unknown field/],
    [{ ...order, lines: [{ ...line, perShopperLimit: NaN }] }, /request\.lines\[0\]\.perShopperLimit is NaN/],
    [{ ...order, lines: [{ ...line, amount: 19.99 }] }, /request\.lines\[0\]\.amount is 19.99/],
    [{ ...order, metadata: { page: 3 } }, /request\.metadata\["page"\] is 3, expected a well-formed string/],
    [{ ...order, metadata: new Map([["page", "3"]]) }, /request\.metadata is Map.*, expected an object/],
    [{ ...order, lines: [{ itemId: "lamp" }] }, /request\.lines\[0\]\.quantity is required/],
    [{ ...order, lines: new Array(1) }, /request\.lines\[0\] is undefined, expected an object/],
    [{ ...order, lines: line }, /request\.lines is .*, expected an array/],
    [{ ...order, orderId: 1042 }, /request\.orderId is 1042, expected a well-formed string/],
    [{ ...order, orderId: "order-\ud800" }, /request\.orderId is .*, expected a well-formed string/],
    [{ ...order, isFree: "false" }, /request\.isFree is 'false', expected a boolean/],
    [{ ...order, saleId: "x".repeat(2_000_000) }, /the order is 20000\d\d bytes, and the limit is 1048576/],
    [null, /request is null, expected an object/],
  ];
  for (const [request, expectedMessage] of cases) {
    const result = await client.placeOrder(request as Input<PlaceOrderRequest>);
    assert(result.status === "refused", `${inspect(request)} is ${result.status}`);
    assert.equal(result.error.code, Code.INVALID_ARGUMENT);
    assert.match(result.error.message, expectedMessage);
  }
  const result = await client.placeOrder({ ...order, amount: 2n ** 62n + 1n, couponCode: undefined });
  assert(result.status === "committed");
  assert.equal(result.outcome.commitTs, 2n ** 63n + 2n ** 62n + 1n);
  assert.equal(gateway.orders.length, 1);
});

test("other calls refuse invalid input too, at compile time where a type can express it", async (t) => {
  const client = createClient(t, [(await MockGateway.start(t)).address]);
  const cases: [() => Promise<unknown>, RegExp][] = [
    // @ts-expect-error The stock is required.
    [() => client.createItems([{ itemId: "lamp" }]), /items\[0\]\.stock is required/],
    // @ts-expect-error The field is shopperId.
    [() => client.listOrders({ shopper: "alice" }).next(), /shopper is an unknown field/],
    // @ts-expect-error The state is an enum.
    [() => client.listOrders({ state: "HELD" }).next(), /state is 'HELD', expected a value of OrderState/],
    // @ts-expect-error A number that is present must be defined.
    [() => client.refundOrder({ requestId: "r", orderId: "o", amount: undefined }), /amount is undefined/],
    // @ts-expect-error The ID is a string.
    [() => client.captureOrder(undefined), /orderId is required/],
    [() => client.adjustBalance({ requestId: "r", shopperId: "alice", delta: 0.5 }), /delta is 0.5/],
    [() => client.watchOrders({ afterTs: Number(2n ** 60n + 1n) }).next(), /afterTs is \d+, expected a bigint/],
    [() => client.setAvailability({ requestId: "r", itemIds: [], opensAt: new Date("soon") }), /a valid Date/],
  ];
  for (const [call, message] of cases) {
    await assert.rejects(call, { code: Code.INVALID_ARGUMENT, isUnknown: false, message });
  }
});

test("a filter that is undefined or empty fails, and does not select every row", async (t) => {
  const gateway = await MockGateway.start(t);
  const client = createClient(t, [gateway.address]);
  gateway.serveMethod(OrderService.method.listOrders, ({ shopperId }) => ({ orders: [{ shopperId }] }));
  gateway.serveMethod(OrderService.method.listLedgerEntries, () => ({ entries: [{ shopperId: "bob" }] }));
  for (const value of [undefined, ""]) {
    for (const name of ["shopperId", "itemId", "saleId", "state"]) {
      const expected = { code: Code.INVALID_ARGUMENT, message: new RegExp(`request.${name} is`) };
      await assert.rejects(client.listOrders({ [name]: value }).next(), expected);
    }
    for (const name of ["shopperId", "itemId", "orderId"]) {
      const expected = { code: Code.INVALID_ARGUMENT, message: new RegExp(`request.${name} is`) };
      await assert.rejects(client.listLedgerEntries({ [name]: value }).next(), expected);
    }
  }
  // @ts-expect-error A filter that is present must be defined.
  await assert.rejects(client.listOrders({ shopperId: undefined }).next(), { code: Code.INVALID_ARGUMENT });
  for (const request of [{ shopperId: "alice" }, create(ListOrdersRequestSchema, { shopperId: "alice" })]) {
    for await (const order of client.listOrders(request)) assert.equal(order.shopperId, "alice");
  }
});

test("the constructor refuses invalid options", () => {
  const addresses = ["127.0.0.1:7400"];
  const cases: [unknown, RegExp][] = [
    [{ addresses: [] }, /expected an array of one or more/],
    [{ addresses: "127.0.0.1:7400" }, /expected an array/],
    [{ addresses: ["http://127.0.0.1:7400"] }, /expected HOST:PORT/],
    [{ addresses: ["127.0.0.1"] }, /expected HOST:PORT/],
    [{ addresses, timeout: 5 }, /timeout is an unknown option/],
    [{ addresses, timeoutMs: NaN }, /timeoutMs is NaN/],
    [{ addresses, token: "secret\n" }, /token has white space/],
    [{ addresses: [...addresses, "192.0.2.1:7400"], token: "secret" }, /without TLS to 192\.0\.2\.1:7400/],
  ];
  for (const [options, message] of cases) {
    assert.throws(() => new JorvikClient(options as ClientOptions), { name: "TypeError", message });
  }
});
