package takt.engine.publish;

import org.jspecify.annotations.Nullable;

/** Sorted rows of one log, packed, which are in memory or in a {@link PageFile} or both. */
final class RowPage {
  /** None of its rows comes before this. */
  final RowOrder first;

  final long serial;
  final int length;

  /** These two are set by the thread that uses the disk, which may finish at any time. */
  volatile byte @Nullable [] rows;

  volatile PageFile.@Nullable Place filed;

  /** What it counts for in its batch's memory. */
  long sizeBytes;

  RowPage(RowOrder first, long serial, byte[] rows) {
    this.first = first;
    this.serial = serial;
    this.rows = rows;
    length = rows.length;
    sizeBytes = first.sizeBytes() + length;
  }

  RowOrder first() {
    return first;
  }
}
