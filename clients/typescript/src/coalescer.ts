import { Code, Failure } from "./errors.js";
import { gatherTimeMs, minBatchedRequestCount } from "./order-sender.js";
import type { Call } from "./pending.js";

const maxCoalescedCount = 256;
/** A message is answered with its slowest part. After this time each caller sends its own request. */
export const coalescedTimeoutMs = 1000;
/** Follows that timeout, so that a slow cluster does not get every call twice, and a refusal of the shared method. */
const soloDurationMs = 2000;
const soloCodes = new Set([Code.DEADLINE_EXCEEDED, Code.UNIMPLEMENTED, Code.PERMISSION_DENIED]);

interface SharedSend<Request, Response> {
  readonly requests: Request[];
  readonly answers: Promise<(Response | Failure)[] | Failure>;
}

/**
 * Lets concurrent calls of one kind share a message, which costs a gateway far less than one each.
 * The shared send is never retried: a call that it does not settle is sent alone.
 */
export class Coalescer<Request, Response> {
  #callCount = 0;
  #soloEndTime = 0;
  #openSend: SharedSend<Request, Response> | undefined;

  /** `sendTogether` returns one answer for each request. */
  constructor(
    readonly sendAlone: (call: Call, request: Request) => Promise<Response | Failure>,
    readonly sendTogether: (requests: Request[]) => Promise<(Response | Failure)[] | Failure>,
  ) {}

  async sendRequest(call: Call, request: Request): Promise<Response | Failure> {
    try {
      if (++this.#callCount >= minBatchedRequestCount && performance.now() >= this.#soloEndTime) {
        const shared = this.#getOpenSend();
        const index = shared.requests.push(request) - 1;
        const answers = await call.waitFor(shared.answers);
        const answer = answers instanceof Failure ? answers : (answers[index] ?? missingResultFailure);
        if (!(answer instanceof Failure) || (answer !== answers && answer.isFinalAnswer)) return answer;
        call.isAmbiguous ||= answer.mayTakeEffect;
        if (answer.isRetryable) await call.backOff(answer);
      }
      return await this.sendAlone(call, request);
    } finally {
      this.#callCount--;
    }
  }

  #getOpenSend(): SharedSend<Request, Response> {
    if (this.#openSend === undefined || this.#openSend.requests.length === maxCoalescedCount) {
      const requests: Request[] = [];
      this.#openSend = { requests, answers: this.#gatherAndSend(requests) };
    }
    return this.#openSend;
  }

  async #gatherAndSend(requests: Request[]): Promise<(Response | Failure)[] | Failure> {
    await new Promise((resolve) => setTimeout(resolve, gatherTimeMs));
    if (this.#openSend?.requests === requests) this.#openSend = undefined;
    const answers = await this.sendTogether(requests);
    if (answers instanceof Failure && soloCodes.has(answers.code))
      this.#soloEndTime = performance.now() + soloDurationMs;
    return answers;
  }
}

export const missingResultFailure = new Failure(Code.INTERNAL, "the gateway gave fewer results than requests");
