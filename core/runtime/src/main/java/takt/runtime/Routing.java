package takt.runtime;

/**
 * Where each key group's records go. Lanes are numbered across the cluster.
 *
 * @param laneOfGroup its length, the number of key groups, is a power of two up to 65,536
 */
public record Routing(int[] laneOfGroup, int lanes) {
  public static final int NOWHERE = -1;

  /** The key group that a source partition belongs to. */
  public static int groupOfPartition(int partition, int keyGroups) {
    return partition % keyGroups;
  }
}
