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

  private final FileChannel channel;
  private final long firstByte;
  private final Path path;
  private @Nullable InputStream text;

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
        text = new GZIPInputStream(Channels.newInputStream(channel), READ_BYTES);
        text.skipNBytes(firstByte);
      }
      return text.read(into, start, length);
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
