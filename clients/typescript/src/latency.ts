/** An order is late above 1.5 times the median gateway's mean latency, plus `lateMarginMs`. */
const lateMarginMs = 10;
/** An interval is late above twice the other gateways' fraction of late orders, plus `lateFractionMargin`. */
const lateFractionMargin = 0.02;
/** It keeps one late order among a few from making an interval late, which would hold a small share down. */
const maxLateCredit = 3;
/** A late interval adds `lateScore` and a timely one subtracts 1. A full share shrinks only from `slowScore`. */
const lateScore = 2;
const slowScore = 4 * lateScore;
const shareDecrease = 0.5;
const shareIncrease = 1.1;
/** It shows a slow gateway's recovery, and spares p99. */
const minShare = 1 / 500;
/** A slow gateway without outcomes for `stallTimeoutMs` has no share for `stallPauseMs`. */
const stallTimeoutMs = 375;
/** It outlasts the 5 s after which a gateway that cannot reach the cluster fails its health check. */
export const stallPauseMs = 7000;

/**
 * One gateway's share of the requests, relative to that of the fastest. It changes in steps that are small
 * enough for the latencies to follow, so many clients settle instead of moving as a herd.
 */
export class GatewayShare {
  #share = 1;
  #isPaused = false;
  #pausedUntil = -Infinity;
  #score = 0;
  /** The number of late orders that earlier intervals were allowed and did not have. */
  #lateCredit = 0;
  #lateLimitMs = 0;

  #totalLatencyMs = 0;
  #outcomeCount = 0;
  #lateCount = 0;
  #worstWaitMs = 0;

  get isSlow(): boolean {
    return this.#isPaused || this.#share < 1;
  }

  /** Returns true with the probability of the share. */
  drawCandidacy(): boolean {
    return !this.isSlow || (!this.#isPaused && Math.random() < this.#share);
  }

  recordOutcome(latencyMs: number): void {
    this.#totalLatencyMs += latencyMs;
    this.#outcomeCount++;
    if (latencyMs > this.#lateLimitMs) this.#lateCount++;
  }

  /** Records the wait of an order without an outcome, which is infinite after an error. */
  recordWait(waitMs: number): void {
    this.#worstWaitMs = Math.max(this.#worstWaitMs, waitMs);
  }

  /** Ends an interval. Every comparison is with other gateways, so a slow cluster changes no share. */
  static updateShares(shares: readonly GatewayShare[], now: number): void {
    const answering = shares.filter((each) => each.#outcomeCount > 0);
    const means = answering.map((each) => each.#totalLatencyMs / each.#outcomeCount).sort((a, b) => a - b);
    const medianMs = means[(means.length - 1) >> 1];
    if (medianMs !== undefined) {
      const outcomeCount = answering.reduce((sum, each) => sum + each.#outcomeCount, 0);
      const lateCount = answering.reduce((sum, each) => sum + each.#lateCount, 0);
      for (const each of shares) {
        // The half order in the numerator keeps a few lucky orders of the others from counting as proof.
        const othersFraction = (lateCount - each.#lateCount + 0.5) / (outcomeCount - each.#outcomeCount + 1);
        each.#update(2 * othersFraction + lateFractionMargin, now);
        each.#lateLimitMs = 1.5 * medianMs + lateMarginMs;
      }
    }
    const maxShare = Math.max(...shares.map((each) => each.#share));
    for (const each of shares) {
      each.#share /= maxShare;
      each.#isPaused = now < each.#pausedUntil;
      each.#totalLatencyMs = each.#outcomeCount = each.#lateCount = each.#worstWaitMs = 0;
    }
  }

  #update(maxLateFraction: number, now: number): void {
    const lateCredit = this.#lateCredit + maxLateFraction * this.#outcomeCount - this.#lateCount;
    this.#lateCredit = Math.min(Math.max(lateCredit, 0), maxLateCredit);
    const waitMs = this.#outcomeCount > 0 ? 0 : this.#worstWaitMs;
    if (lateCredit < 0 || waitMs > this.#lateLimitMs) {
      this.#score = Math.min(this.#score + lateScore, slowScore);
      if (this.#score < slowScore && this.#share === 1) return;
      this.#share = waitMs >= stallTimeoutMs ? minShare : Math.max(this.#share * shareDecrease, minShare);
      if (waitMs >= stallTimeoutMs) this.#pausedUntil = now + stallPauseMs;
    } else if (this.#outcomeCount > 0) {
      this.#score = Math.max(this.#score - 1, 0);
      this.#share = Math.min(this.#share * shareIncrease, 1);
    }
  }
}
