package takt.parquet.read;

import java.io.InputStream;

/** A part of a file, of which only a window is in memory. */
final class ChunkStream extends InputStream {
  private final InputFile file;
  private final long end;
  private final int windowBytes;
  private byte[] window = {};
  private int at;
  private long nextOffset;

  ChunkStream(InputFile file, long start, long length, int windowBytes) {
    this.file = file;
    this.windowBytes = windowBytes;
    nextOffset = start;
    end = start + length;
  }

  long remaining() {
    return end - nextOffset + window.length - at;
  }

  @Override
  public int read() {
    return isFilled() ? Byte.toUnsignedInt(window[at++]) : -1;
  }

  @Override
  public int read(byte[] into, int start, int length) {
    if (length == 0) {
      return 0;
    } else if (!isFilled()) {
      return -1;
    }
    int count = Math.min(length, window.length - at);
    System.arraycopy(window, at, into, start, count);
    at += count;
    return count;
  }

  private boolean isFilled() {
    if (at == window.length && nextOffset < end) {
      window = file.read(nextOffset, (int) Math.min(windowBytes, end - nextOffset));
      nextOffset += window.length;
      at = 0;
    }
    return at < window.length;
  }
}
