import { Code, Failure } from "./errors.js";
import { SequenceQueue } from "./sequence-queue.js";

/** An order, a call or a watch that has not ended. */
export abstract class PendingRequest {
  /** In the time of `performance.now()`. */
  deadline = Infinity;
  /** Its number among the requests that have a deadline. */
  sequence: number | undefined;
  /** The latest failure that was retried. */
  lastFailure: Failure | undefined;

  constructor(readonly signal: AbortSignal | undefined) {}

  /** Ends the request because of its deadline, its signal or the closing of the client. */
  abstract interrupt(failure: Failure): void;
}

const closedFailure = new Failure(Code.CANCELLED, "the client is closed");
const abortedFailure = new Failure(Code.CANCELLED, "the signal was aborted");

/** Interrupts a client's requests. It needs neither a timer nor a listener for each. */
export class PendingRequests {
  /** In the order of their deadlines, because all have the same timeout. */
  readonly #timedRequests = new SequenceQueue<PendingRequest>();
  readonly #untimedRequests = new Set<PendingRequest>();
  readonly #subscriptions = new Map<AbortSignal, { requests: Set<PendingRequest>; listener: () => void }>();
  #isClosed = false;

  constructor(readonly timeoutMs: number) {}

  /** Tracks `request` until `delete`, or interrupts it at once. */
  add(request: PendingRequest, hasTimeout = true): void {
    if (this.#isClosed || request.signal?.aborted) {
      request.interrupt(this.#isClosed ? closedFailure : abortedFailure);
      return;
    }
    if (hasTimeout) {
      request.deadline = performance.now() + this.timeoutMs;
      request.sequence = this.#timedRequests.add(request);
    } else {
      this.#untimedRequests.add(request);
    }
    if (request.signal !== undefined) this.#subscribe(request.signal).add(request);
  }

  delete(request: PendingRequest): void {
    if (request.sequence === undefined) this.#untimedRequests.delete(request);
    else this.#timedRequests.remove(request.sequence);
    if (request.signal === undefined) return;
    const subscription = this.#subscriptions.get(request.signal);
    if (subscription?.requests.delete(request) && subscription.requests.size === 0) {
      request.signal.removeEventListener("abort", subscription.listener);
      this.#subscriptions.delete(request.signal);
    }
  }

  /** Interrupts the requests whose deadline has passed. */
  expireRequests(now: number): void {
    for (const request of this.#timedRequests.removePrefix(({ deadline }) => deadline <= now)) {
      const suffix = request.lastFailure === undefined ? "" : `; last error: ${request.lastFailure.message}`;
      this.#interrupt(request, new Failure(Code.DEADLINE_EXCEEDED, `no answer within ${this.timeoutMs} ms${suffix}`));
    }
  }

  close(): void {
    this.#isClosed = true;
    for (const request of [...this.#timedRequests.removePrefix(() => true), ...this.#untimedRequests])
      this.#interrupt(request, closedFailure);
  }

  #subscribe(signal: AbortSignal): Set<PendingRequest> {
    let subscription = this.#subscriptions.get(signal);
    if (subscription === undefined) {
      const requests = new Set<PendingRequest>();
      const listener = () => {
        for (const request of requests) this.#interrupt(request, abortedFailure);
      };
      signal.addEventListener("abort", listener);
      subscription = { requests, listener };
      this.#subscriptions.set(signal, subscription);
    }
    return subscription.requests;
  }

  #interrupt(request: PendingRequest, failure: Failure): void {
    this.delete(request);
    request.interrupt(failure);
  }
}

/** A request that runs as an async function, and awaits one step at a time. */
export class Call extends PendingRequest {
  interruption: Failure | undefined;
  /** A send was neither refused nor answered, and so may take effect. */
  isAmbiguous = false;
  #failureCount = 0;
  #interruptStep: ((failure: Failure) => void) | undefined;

  interrupt(failure: Failure): void {
    this.interruption = failure;
    this.#interruptStep?.(failure);
  }

  /** Returns the result of `step`, or the interruption if that comes first. */
  waitFor<Result>(step: Promise<Result>): Promise<Result | Failure> {
    return new Promise((resolve, reject) => {
      this.#interruptStep = resolve;
      if (this.interruption !== undefined) resolve(this.interruption);
      step.then(resolve, reject);
    });
  }

  /** Waits for the backoff that follows `failure`. */
  async backOff(failure: Failure): Promise<void> {
    this.lastFailure = failure;
    const delayMs = failure.getBackoffMs(++this.#failureCount);
    await this.waitFor(new Promise((resolve) => setTimeout(resolve, delayMs).unref()));
  }

  resetBackoff(): void {
    this.#failureCount = 0;
    this.lastFailure = undefined;
  }
}
