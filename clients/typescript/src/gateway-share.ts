/** An order is late above 1.5 times the median gateway's mean latency, plus `lateMarginMs`. */
const lateMarginMs = 10;
/** An interval is late above twice the other gateways' fraction of late orders, plus `lateFractionMargin`. */
const lateFractionMargin = 0.02;
/** It keeps one late order among a few from making an interval late, which would hold a small share down. */
const maxLateCredit = 3;
/** A late interval adds `lateScore` and a timely one subtracts 1. A full share shrinks only from `slowScore`. */
const lateScore = 2;
const slowScore = 2 * lateScore;
const shareDecrease = 0.5;
const shareIncrease = 1.1;
/** It shows a slow gateway's recovery, and spares p99. */
export const minShare = 1 / 500;
/** A slow gateway without outcomes for `stallTimeoutMs` has no share for `stallPauseMs`. */
const stallTimeoutMs = 375;
/** It outlasts the 5 s after which a gateway that cannot reach the cluster fails its health check. */
export const stallPauseMs = 7000;

/** A stream is a long call, which is never measured. */
export type RequestKind = "order" | "call" | "stream";

/** Sums one gateway's results of one kind. */
class Sample {
  totalLatencyMs = 0;
  outcomeCount = 0;
  lateCount = 0;
  errorCount = 0;

  get resultCount(): number {
    return this.outcomeCount + this.errorCount;
  }

  /** An error counts as late, because an overloaded gateway stays fast by refusing. */
  get missCount(): number {
    return this.lateCount + this.errorCount;
  }
}

/**
 * One gateway's share of the requests, relative to that of the fastest. It changes in steps that are small
 * enough for the latencies to follow, so many clients settle instead of moving as a herd.
 */
export class GatewayShare {
  #share = 1;
  #isPaused = false;
  /** The gateway has sent no result for longer than the late limit, while others have. */
  #isSilent = false;
  #pausedUntil = -Infinity;
  #score = 0;
  /** The number of late orders that earlier intervals were allowed and did not have. */
  #lateCredit = 0;
  #lateLimitMs = 0;

  #samples = { order: new Sample(), call: new Sample() };
  /** The time of the first order that was sent after the last result. */
  #awaitedSince: number | undefined;

  get value(): number {
    return this.#isPaused ? 0 : this.#share;
  }

  get isPaused(): boolean {
    return this.#isPaused;
  }

  get hasOrderResults(): boolean {
    return this.#samples.order.resultCount > 0;
  }

  /** Returns true with the probability of the share. */
  drawCandidacy(): boolean {
    return this.value === 1 || Math.random() < this.value;
  }

  recordOrderSend(now: number): void {
    this.#awaitedSince ??= now;
  }

  recordOutcome(kind: "order" | "call", latencyMs: number): void {
    const sample = this.#samples[kind];
    sample.totalLatencyMs += latencyMs;
    sample.outcomeCount++;
    if (latencyMs > this.#lateLimitMs) sample.lateCount++;
    if (kind === "order") this.#awaitedSince = undefined;
  }

  recordOrderError(): void {
    this.#samples.order.errorCount++;
    this.#awaitedSince = undefined;
  }

  /**
   * Ends an interval. Every comparison is with other gateways, so a slow cluster changes no share.
   * Without a `kind`, it only discards the samples and their limit.
   */
  static updateShares(
    gateways: readonly { share: GatewayShare; requestCount: number }[],
    now: number,
    kind: "order" | "call" | undefined,
  ): void {
    const shares = gateways.map(({ share }) => share);
    for (const { share, requestCount } of gateways) if (requestCount === 0) share.#awaitedSince = undefined;
    if (kind !== undefined) GatewayShare.#compareSamples(shares, now, kind);
    const maxShare = Math.max(...shares.map((each) => each.#share));
    for (const each of shares) {
      each.#share /= maxShare;
      each.#isPaused = each.#isSilent || now < each.#pausedUntil;
      each.#samples = { order: new Sample(), call: new Sample() };
      if (kind === undefined) each.#lateLimitMs = 0;
    }
  }

  static #compareSamples(shares: readonly GatewayShare[], now: number, kind: "order" | "call"): void {
    const answering = shares.map((each) => each.#samples[kind]).filter((sample) => sample.outcomeCount > 0);
    const means = answering.map((sample) => sample.totalLatencyMs / sample.outcomeCount).sort((a, b) => a - b);
    const medianMs = means[(means.length - 1) >> 1];
    if (medianMs === undefined) return;
    const total = new Sample();
    for (const each of shares) {
      total.outcomeCount += each.#samples[kind].outcomeCount;
      total.lateCount += each.#samples[kind].lateCount;
      total.errorCount += each.#samples[kind].errorCount;
    }
    for (const each of shares) {
      const sample = each.#samples[kind];
      const othersCount = total.resultCount - sample.resultCount + 1;
      // The half order in the numerator keeps a few lucky orders of the others from counting as proof.
      const othersFraction = (total.missCount - sample.missCount + 0.5) / othersCount;
      const silenceMs = kind === "order" ? now - (each.#awaitedSince ?? now) : 0;
      if (each.#lateLimitMs > 0) each.#update(sample, silenceMs, 2 * othersFraction + lateFractionMargin, now);
      // The others may be refusing the load that this one would serve.
      if (total.errorCount - sample.errorCount > lateFractionMargin * othersCount) each.#pausedUntil = -Infinity;
      each.#lateLimitMs = 1.5 * medianMs + lateMarginMs;
    }
  }

  #update(sample: Sample, silenceMs: number, maxLateFraction: number, now: number): void {
    const lateCredit = this.#lateCredit + maxLateFraction * sample.resultCount - sample.missCount;
    this.#lateCredit = Math.min(Math.max(lateCredit, 0), maxLateCredit);
    this.#isSilent = silenceMs > this.#lateLimitMs;
    const waitMs = sample.outcomeCount > 0 ? 0 : sample.errorCount > 0 ? Infinity : silenceMs;
    if (lateCredit < 0 || waitMs > this.#lateLimitMs) {
      this.#score = Math.min(this.#score + lateScore, slowScore);
      if (this.#score < slowScore && this.#share === 1) return;
      this.#share = waitMs >= stallTimeoutMs ? minShare : Math.max(this.#share * shareDecrease, minShare);
      if (waitMs >= stallTimeoutMs) this.#pausedUntil = now + stallPauseMs;
    } else if (sample.outcomeCount > 0) {
      this.#score = Math.max(this.#score - 1, 0);
      this.#share = Math.min(this.#share * shareIncrease, 1);
    }
  }
}
