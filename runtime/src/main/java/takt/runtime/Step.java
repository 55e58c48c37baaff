package takt.runtime;

import java.util.Map;

/**
 * All that a batch's result depends on beside its input and the state.
 *
 * @param batch the engine's count, which for an iterative job includes the batches of its load
 * @param parameters the JSON value of each parameter that has been set; the same instance until one
 *     changes
 */
public record Step(long batch, long intervalMs, byte[] carry, Map<String, String> parameters) {}
