// Checks out one cart against the README's sample catalog:  node checkout.ts ORDER_ID [HOST:PORT ...]
// Repeating it with the same ORDER_ID takes no more stock and no more money.
import { JorvikClient, OrderState, RejectReason } from "@jorvik/client";

const [orderId, ...addresses] = process.argv.slice(2);
if (orderId === undefined) throw new Error("usage: node checkout.ts ORDER_ID [HOST:PORT ...]");

// Create one client per process, with the addresses of all gateways.
const store = new JorvikClient({ addresses: addresses.length > 0 ? addresses : ["127.0.0.1:7400"] });
try {
  console.log(await checkOutCart(orderId));
} finally {
  store.close();
}

async function checkOutCart(orderId: string): Promise<string> {
  const result = await store.placeOrder({
    orderId,
    shopperId: "alice",
    lines: [{ itemId: "lamp", quantity: 1 }],
    amount: 1999,
    holdTimeoutMs: 15 * 60_000,
  });
  switch (result.status) {
    case "committed": {
      // A repeated call also finds an order that has been cancelled or has expired since.
      if (result.state !== OrderState.HELD && result.state !== OrderState.CAPTURED) return "the order has ended";
      const order = await store.captureOrder(orderId); // A shop does this once the payment has succeeded.
      return `captured ${order.amount} for order ${order.orderId}`;
    }
    case "rejected":
      return `rejected: ${RejectReason[result.outcome.rejectReason]}`;
    case "aborted":
      return "aborted before it committed";
    case "refused":
    case "unknown":
      throw new Error(`order ${orderId} has no outcome; repeat it with the same ID`, { cause: result.error });
  }
}
