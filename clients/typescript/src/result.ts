import { Code, Failure, type JorvikError } from "./errors.js";
import { type OrderState, type Outcome, OutcomeStatus } from "./generated/jorvik/v1/order_store_pb.js";

/** The final outcome of an order ID. */
export type OrderOutcome =
  /** All effects are durable and visible. Confirm the order only if `state` is HELD or CAPTURED. */
  | { readonly status: "committed"; readonly outcome: Outcome; readonly state: OrderState }
  /** A business rule failed, which `outcome.rejectReason` names. The order has no effect. */
  | { readonly status: "rejected"; readonly outcome: Outcome }
  /** `resolveOrder` or `cancelOrder` closed the ID before the order committed. The order has no effect. */
  | { readonly status: "aborted"; readonly outcome: Outcome };

/** What the caller of `placeOrder` knows about an order. `sendCount` is 1 unless the order was retried or not sent. */
export type OrderResult = { readonly sendCount: number } & (
  | OrderOutcome
  /** This call had no effect. It says nothing about earlier calls. */
  | { readonly status: "refused"; readonly error: JorvikError }
  /** The order may have committed, or may still commit. Place it again under the same ID, or call `resolveOrder`. */
  | { readonly status: "unknown"; readonly error: JorvikError }
);

export function convertOutcome(response: { outcome?: Outcome | undefined; state: OrderState }): OrderOutcome | Failure {
  const { outcome, state } = response;
  switch (outcome?.status) {
    case OutcomeStatus.COMMITTED:
      return { status: "committed", outcome, state };
    case OutcomeStatus.REJECTED:
      return { status: "rejected", outcome };
    case OutcomeStatus.ABORTED:
      return { status: "aborted", outcome };
    default:
      return new Failure(Code.INTERNAL, `the gateway returned outcome status ${String(outcome?.status)}`);
  }
}
