/** A late interval adds `lateScore` and a timely one subtracts 1. A gateway is slow from `slowScore` until 0. */
const lateScore = 2;
const slowScore = 4 * lateScore;
const lateMarginMs = 10;
/** A gateway without outcomes for `stallTimeoutMs` gets no trial order for `trialPauseMs`. */
const stallTimeoutMs = 375;
/** It outlasts the 5 s after which a gateway that cannot reach the cluster fails its health check. */
export const trialPauseMs = 7000;

/** Scores one gateway by the latency of its orders, relative to the other gateways. */
export class LatencyScore {
  isSlow = false;
  /** The gateway is slow, and may have recovered. */
  needsTrials = false;
  #score = 0;
  #stalledAt = -Infinity;
  #totalLatencyMs = 0;
  #outcomeCount = 0;
  #worstWaitMs = 0;

  recordOutcome(latencyMs: number): void {
    this.#totalLatencyMs += latencyMs;
    this.#outcomeCount++;
  }

  /** Records the wait of an order without an outcome, which is infinite after an error. */
  recordWait(waitMs: number): void {
    this.#worstWaitMs = Math.max(this.#worstWaitMs, waitMs);
  }

  /** Ends an interval. The baseline is the lower median, so a slow cluster makes no gateway slow. */
  static compareGateways(scores: readonly LatencyScore[], now: number): void {
    const latencies = scores.filter((score) => score.#outcomeCount > 0).map((score) => score.#getLatencyMs());
    const medianMs = latencies.sort((a, b) => a - b)[(latencies.length - 1) >> 1] ?? Infinity;
    for (const score of scores) score.#endInterval(1.5 * medianMs + lateMarginMs, now);
  }

  #getLatencyMs(): number {
    return this.#outcomeCount > 0 ? this.#totalLatencyMs / this.#outcomeCount : this.#worstWaitMs;
  }

  #endInterval(limitMs: number, now: number): void {
    if (this.#getLatencyMs() > limitMs) {
      this.#score = Math.min(this.#score + lateScore, slowScore);
      this.isSlow ||= this.#score === slowScore;
    } else if (this.#outcomeCount > 0) {
      this.#score = Math.max(this.#score - 1, 0);
      this.isSlow &&= this.#score > 0;
    }
    if (this.#outcomeCount === 0 && this.#worstWaitMs >= stallTimeoutMs) this.#stalledAt = now;
    this.needsTrials = this.isSlow && now - this.#stalledAt > trialPauseMs;
    this.#totalLatencyMs = this.#outcomeCount = this.#worstWaitMs = 0;
  }
}
