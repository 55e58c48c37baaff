package takt.connectors.format;

/** The mark that some writers put before UTF-8 text. */
public final class ByteOrderMark {
  private ByteOrderMark() {}

  /** Its length, if these bytes start with it, or else 0. */
  public static int lengthAt(byte[] bytes, int start, int length) {
    return length >= 3
            && bytes[start] == (byte) 0xEF
            && bytes[start + 1] == (byte) 0xBB
            && bytes[start + 2] == (byte) 0xBF
        ? 3
        : 0;
  }
}
