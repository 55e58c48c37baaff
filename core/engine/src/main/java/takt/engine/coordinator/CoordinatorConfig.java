package takt.engine.coordinator;

import org.jspecify.annotations.Nullable;
import takt.engine.protocol.Pairing;

/**
 * A coordinator's own settings.
 *
 * @param http the URL of its HTTP API
 * @param copies of stored data; counts only when the cluster is founded
 * @param hasServed whether an earlier release ran a coordinator on its folder
 * @param pairs if present, jobs get pairs in place of twins, and this says how they send. Pairs
 *     hide stalls and losses that overlap, where twins hide one at a time. Nodes have them unless
 *     told otherwise. See journal/decisions/pairs-control.md.
 */
public record CoordinatorConfig(
    String id, String http, int copies, boolean hasServed, Pairing.@Nullable Sending pairs) {
  public CoordinatorConfig(String id, String http, int copies) {
    this(id, http, copies, false, null);
  }
}
