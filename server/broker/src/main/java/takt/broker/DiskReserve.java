package takt.broker;

import java.nio.file.Path;

/** How much of its reserve a broker's disk has left: a tenth of the disk, and 4 GiB at most. */
enum DiskReserve {
  ENOUGH,

  /** Less than the reserve. Input is refused, and jobs can still publish what they have taken. */
  SHORT,

  /** Less than half. Only Kafka's own records are taken, which trimming and deleting need. */
  SCARCE,

  /** Less than an eighth, so something else fills the disk. Kafka stops until there is room. */
  NONE;

  private static final long MOST_RESERVED_BYTES = 4L << 30;

  static DiskReserve of(Path folder) {
    return of(folder.toFile().getUsableSpace(), folder.toFile().getTotalSpace());
  }

  static DiskReserve of(long freeBytes, long totalBytes) {
    long reserve = reservedBytes(totalBytes);
    if (freeBytes >= reserve / 2) {
      return freeBytes >= reserve ? ENOUGH : SHORT;
    }
    return freeBytes >= reserve / 8 ? SCARCE : NONE;
  }

  /** Compaction goes on after all producers are refused, since it can give room back. */
  static boolean allowsCleaning(long freeBytes, long totalBytes) {
    return freeBytes >= reservedBytes(totalBytes) / 4;
  }

  private static long reservedBytes(long totalBytes) {
    return Math.min(totalBytes / 10, MOST_RESERVED_BYTES);
  }
}
