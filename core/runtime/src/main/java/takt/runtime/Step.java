package takt.runtime;

import java.util.Arrays;
import java.util.Map;
import takt.api.Windows;

/**
 * All that a batch's result depends on beside its input and the state.
 *
 * @param batch the engine's count, which for an iterative job includes the batches of its load
 * @param parameters the JSON value of each parameter that has been set, and each {@link Skip}; the
 *     same instance until one changes
 * @param originMs the Unix time at which batch 0 opens
 */
public record Step(
    long batch,
    long intervalMs,
    byte[] carry,
    Map<String, String> parameters,
    long originMs,
    Purpose purpose) {
  /** Why a batch is run. It bears only on which throws hold the batch, and on no result. */
  public enum Purpose {
    /** To commit it. */
    LIVE,
    /** To get what its semantics gave when they were the latest. */
    REPLAY,
    /** To see how often new code throws. It gets only a sample, so a few throws show nothing. */
    TRIAL
  }

  /** The origin of a run that has none. No event time lies in its future. */
  public static final long UNDATED = Windows.MAX_MS;

  /**
   * For stage 0 of a job that {@linkplain Program#runsAhead runs ahead}. No real carry is equal.
   */
  @SuppressWarnings("MutablePublicArray")
  public static final byte[] UNKNOWN_CARRY = {0};

  public Step(long batch, long intervalMs, byte[] carry, Map<String, String> parameters) {
    this(batch, intervalMs, carry, parameters, UNDATED);
  }

  public Step(
      long batch, long intervalMs, byte[] carry, Map<String, String> parameters, long originMs) {
    this(batch, intervalMs, carry, parameters, originMs, Purpose.REPLAY);
  }

  public boolean knowsCarry() {
    return !Arrays.equals(carry, UNKNOWN_CARRY);
  }

  public Step withCarry(byte[] other) {
    return new Step(batch, intervalMs, other, parameters, originMs, purpose);
  }

  /** The Unix time at which a batch opens. */
  public long unixMs(long of) {
    return originMs + of * intervalMs;
  }

  /** How many batches the clock needs to pass a time that is above zero. */
  public long batchesIn(long timeMs) {
    return (timeMs - 1) / intervalMs + 1;
  }
}
