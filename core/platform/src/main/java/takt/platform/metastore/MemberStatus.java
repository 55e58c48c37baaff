package takt.platform.metastore;

/**
 * How a member is doing.
 *
 * @param pid 0 if the member does not answer
 * @param dir empty if the member does not answer
 * @param serving whether it has caught up and is part of a quorum
 * @param unwritable whether it waits for room on its disk
 */
public record MemberStatus(
    String id,
    String address,
    long pid,
    String dir,
    boolean alive,
    boolean serving,
    boolean leader,
    boolean unwritable) {
  public static String id(int index) {
    return "metastore-" + index;
  }
}
