import { status as Code } from "@grpc/grpc-js";

export { Code };

/** The error of a call, or of an order that is refused or unknown. */
export class JorvikError extends Error {
  override readonly name = "JorvikError";
  /** The gRPC status code. It describes only the last send, so check `isUnknown` first. */
  readonly code: Code;
  /** The write may have taken effect. Repeating the call with the same IDs is safe. */
  readonly isUnknown: boolean;
  /** The gateways belong to two clusters, or only gateways of another cluster than the client's remain. */
  readonly isClusterMismatch: boolean;

  constructor(code: Code, message: string, { isUnknown = false, isClusterMismatch = false } = {}) {
    super(`${isUnknown ? "outcome unknown: " : ""}${Code[code]}: ${message}`);
    this.code = code;
    this.isUnknown = isUnknown;
    this.isClusterMismatch = isClusterMismatch;
  }
}

/** An error as a return value. It captures no stack trace, which would cost more than the retry of an order. */
export class Failure {
  constructor(
    readonly code: Code,
    readonly message: string,
    readonly isClusterMismatch = false,
  ) {}

  /** Returns the failure of one element of a batch, or undefined if that element succeeded. */
  static fromResult({ errorCode, errorMessage }: { errorCode: number; errorMessage: string }): Failure | undefined {
    // eslint-disable-next-line @typescript-eslint/no-unsafe-enum-assignment -- The protos declare the code as int32.
    return errorCode === 0 ? undefined : new Failure(errorCode, errorMessage);
  }

  /** The send had no effect. */
  get isRefusal(): boolean {
    return refusalCodes.has(this.code);
  }

  /** The code describes the stored state. */
  get isFinalAnswer(): boolean {
    return finalAnswerCodes.has(this.code);
  }

  get mayTakeEffect(): boolean {
    return !this.isRefusal && !this.isFinalAnswer;
  }

  get isRetryable(): boolean {
    return retryableCodes.has(this.code);
  }

  /** Returns the delay after a request's `failureCount`-th failure: exponential, with jitter. */
  getBackoffMs(failureCount: number): number {
    const initialDelayMs = this.code === Code.RESOURCE_EXHAUSTED ? 25 : 1;
    const delayMs = Math.min(initialDelayMs * 2 ** failureCount, 1000);
    return Math.ceil((delayMs * (1 + Math.random())) / 2);
  }

  toError(isUnknown = false): JorvikError {
    return new JorvikError(this.code, this.message, { isUnknown, isClusterMismatch: this.isClusterMismatch });
  }
}

const refusalCodes = new Set([
  Code.INVALID_ARGUMENT,
  Code.ALREADY_EXISTS,
  Code.RESOURCE_EXHAUSTED,
  Code.FAILED_PRECONDITION,
  Code.PERMISSION_DENIED,
  Code.UNAUTHENTICATED,
  Code.UNIMPLEMENTED,
]);
const finalAnswerCodes = new Set([Code.NOT_FOUND, Code.ALREADY_EXISTS, Code.FAILED_PRECONDITION, Code.OUT_OF_RANGE]);
const retryableCodes = new Set([
  Code.UNAVAILABLE,
  Code.DEADLINE_EXCEEDED,
  Code.RESOURCE_EXHAUSTED,
  Code.ABORTED,
  Code.CANCELLED,
]);

/** Returns a field that every successful response has, or a failure if it is absent. */
export function requireField<Value>(value: Value | undefined, name: string): Value | Failure {
  return value ?? new Failure(Code.INTERNAL, `the gateway's response has no ${name}`);
}
