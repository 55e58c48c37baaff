package takt.base;

/**
 * The room on a disk.
 *
 * @param freeBytes how much its node may still write
 */
public record DiskSpace(long freeBytes, long totalBytes) {
  /** That of a disk that cannot be measured. */
  public static final DiskSpace NONE = new DiskSpace(0, 0);
}
