package takt.runtime;

import java.util.Map;
import takt.api.Windows;

/**
 * All that a batch's result depends on beside its input and the state.
 *
 * @param batch the engine's count, which for an iterative job includes the batches of its load
 * @param parameters the JSON value of each parameter that has been set; the same instance until one
 *     changes
 * @param originMs the Unix time at which batch 0 opens
 */
public record Step(
    long batch, long intervalMs, byte[] carry, Map<String, String> parameters, long originMs) {
  /** The origin of a run that has none. No event time lies in its future. */
  public static final long UNDATED = Windows.MAX_MS;

  public Step(long batch, long intervalMs, byte[] carry, Map<String, String> parameters) {
    this(batch, intervalMs, carry, parameters, UNDATED);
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
