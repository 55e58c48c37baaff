package takt.tools.bench;

import java.util.List;

/**
 * What the cluster used after the warm-up.
 *
 * @param roles empty unless the nodes are processes on this machine
 * @param stateBytes the peak of all workers' keyed state
 * @param storedBytes the peak of all copies in the block store
 * @param coordinatorMessagesPerSecond sent and received by the leader
 */
public record Usage(
    List<OfRole> roles, long stateBytes, long storedBytes, double coordinatorMessagesPerSecond) {
  public static final Usage UNKNOWN = new Usage(List.of(), 0, 0, 0);

  /**
   * All processes of one role together.
   *
   * @param cores CPU time over elapsed time
   * @param peakResidentBytes 0 where there is no {@code /proc}
   */
  public record OfRole(String role, double cores, long peakResidentBytes) {}
}
