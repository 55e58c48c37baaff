package takt.runtime.disk;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.List;

/**
 * Numbered files for the state that does not fit in memory. They need not outlast the process,
 * since a checkpoint and a replay make that state again. Any lane may call, and calls block.
 */
public interface StateDisk {
  /** Makes an empty file, and returns its number. */
  long create() throws IOException;

  /** After a failure, part of the bytes may be there. */
  void append(long file, ByteBuf bytes) throws IOException;

  /** Does all these reads, as many at once as pays. */
  void read(List<Read> reads) throws IOException;

  void delete(long file);

  /** Writes exactly {@code length} bytes of a file into a buffer. */
  record Read(long file, long position, int length, ByteBuf into) {}
}
