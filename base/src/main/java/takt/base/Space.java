package takt.base;

/**
 * The room on a disk.
 *
 * @param freeBytes how much its node may still write
 */
public record Space(long freeBytes, long totalBytes) {
  /** That of a disk that cannot be measured. */
  public static final Space NONE = new Space(0, 0);
}
