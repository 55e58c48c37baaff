package takt.base;

import io.netty.buffer.ByteBuf;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;

/**
 * A flat folder of append-only files. Calls block, so they belong on a {@link Strand}; several
 * strands may call at once.
 */
public interface Disk {
  /** The files' names, sorted. */
  List<String> list() throws IOException;

  /**
   * Opens a file, and creates it if it is missing. Its name is durable after its first {@link
   * File#sync}.
   */
  File open(String name) throws IOException;

  /** Deletes a file if it is there. A power loss may bring it back. */
  void delete(String name) throws IOException;

  DiskSpace space() throws IOException;

  /** Does all these reads, as many at once as pays. If it throws, none is under way any more. */
  default void readAll(List<Read> reads) throws IOException {
    for (Read read : reads) {
      read.run();
    }
  }

  /** The arguments of a {@link File#read}. */
  record Read(File file, long position, int length, ByteBuf into) {
    public void run() throws IOException {
      file.read(position, length, into);
    }
  }

  /** One strand may append while others read. */
  interface File extends Closeable {
    long size() throws IOException;

    /**
     * Appends the readable bytes, without moving or releasing the buffer. After a failure, part of
     * them may be there.
     */
    void append(ByteBuf bytes) throws IOException;

    /** Writes exactly {@code length} bytes of the file into the buffer, or throws. */
    void read(long position, int length, ByteBuf into) throws IOException;

    /** On return, all that was appended survives a power loss. */
    void sync() throws IOException;
  }
}
