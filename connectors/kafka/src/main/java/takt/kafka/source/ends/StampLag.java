package takt.kafka.source.ends;

import takt.kafka.source.cuts.CutRules;

/**
 * How far the brokers' stamps are known to be behind a reader's clock. No batch closes before their
 * time has come, so until then the reader need neither poll nor ask for proofs. It decides only
 * when that is done, and no cut. No I/O.
 */
final class StampLag {
  private long lagMs;

  /** Takes how far the brokers' ticks were behind when they were asked for. */
  void ticked(long behindMs) {
    lagMs = Math.min(behindMs, CutRules.AHEAD_MS);
  }

  /** A busy partition needs no proofs, so only its records show that the brokers have caught up. */
  void fetched(long stampMs, long nowMs) {
    lagMs = Math.max(0, Math.min(lagMs, nowMs - stampMs));
  }

  long ms() {
    return lagMs;
  }
}
