package takt.client;

/**
 * How much a {@link JobReader} holds.
 *
 * @param windowBytes what it fetches ahead
 * @param wholeBytes a larger block is a {@link LargeBlock}
 */
record ReadBounds(Room room, long windowBytes, int wholeBytes) {
  /** For a reader that has its heap to itself. */
  static final ReadBounds ALONE =
      new ReadBounds(Room.UNBOUNDED, BlockPrefetcher.MAX_BYTES, Integer.MAX_VALUE);

  private static final int WINDOW_BYTES = 8 << 20;
  private static final int WINDOW_BYTES_WITHOUT_ROWS = 256 << 10;

  /** For the part of the commit log that it is at. */
  private static final int LOG_BYTES = 1 << 20;

  /** Reserves what a reader holds whatever it reads. */
  static ReadBounds within(Room room, Reading reading) {
    int windowBytes = reading.rows() ? WINDOW_BYTES : WINDOW_BYTES_WITHOUT_ROWS;
    // A block is in a socket's buffer too.
    room.reserve(LOG_BYTES + 2L * windowBytes);
    return new ReadBounds(room, windowBytes, windowBytes);
  }
}
