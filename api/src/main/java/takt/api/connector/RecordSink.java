package takt.api.connector;

/** Takes a partition's records as bytes. */
public interface RecordSink {
  /** The bytes are valid only during the call. */
  void accept(long offset, byte[] bytes, int start, int length);

  /**
   * Takes {@code count} records of {@code size} bytes each that lie side by side, with consecutive
   * offsets.
   */
  default void acceptAll(long firstOffset, byte[] bytes, int start, int size, int count) {
    for (int i = 0; i < count; i++) {
      accept(firstOffset + i, bytes, start + i * size, size);
    }
  }
}
