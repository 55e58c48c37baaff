package takt.connectors.files;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;
import takt.api.connector.InputLostException;

/** A gzip file's content from some byte on. Damage stops the job, as no retry can mend it. */
final class GzipText extends InputStream {
  private static final int READ_BYTES = 8 << 10;
  private static final int TRAILER_BYTES = 8;

  /** Java takes a later member whose header is damaged for the file's end, without an error. */
  private static final class Members extends GZIPInputStream {
    private final FileChannel channel;
    private long filledTo;

    Members(FileChannel channel) throws IOException {
      super(Channels.newInputStream(channel), READ_BYTES);
      this.channel = channel;
    }

    @Override
    protected void fill() throws IOException {
      super.fill();
      filledTo = channel.position();
    }

    /** Whether only its trailer follows the last member that was read. */
    boolean endsWithTheFile() throws IOException {
      return filledTo - inf.getRemaining() + TRAILER_BYTES == channel.size();
    }
  }

  private final FileChannel channel;
  private final long firstByte;
  private final Path path;
  private @Nullable Members text;

  GzipText(FileChannel channel, long firstByte, Path path) {
    this.channel = channel;
    this.firstByte = firstByte;
    this.path = path;
  }

  @Override
  public int read() throws IOException {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : one[0] & 0xFF;
  }

  @Override
  public int read(byte[] into, int start, int length) throws IOException {
    try {
      if (text == null) {
        text = new Members(channel);
        text.skipNBytes(firstByte);
      }
      int count = text.read(into, start, length);
      if (count < 0 && !text.endsWithTheFile()) {
        throw new ZipException("a part of it is damaged or cut off");
      }
      return count;
    } catch (ZipException | EOFException e) {
      String why = e instanceof EOFException ? "it is cut off" : e.getMessage();
      throw new InputLostException("the input file " + path + " cannot be unpacked: " + why);
    }
  }

  @Override
  public void close() throws IOException {
    try (channel) {
      if (text != null) {
        text.close();
      }
    }
  }
}
