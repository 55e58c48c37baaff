package takt.platform;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.base.World;

/** See {@link World#lastingWords}. The kernel keeps what a process has written to a mapped file. */
final class LastingWords {
  private static final Logger LOG = LoggerFactory.getLogger(LastingWords.class);
  private static final int BYTES = World.LASTING_WORDS * Long.BYTES;

  private LastingWords() {}

  static LongBuffer in(Path file) {
    try {
      if (!Files.exists(file) || Files.size(file) != BYTES) {
        // A hole would get its room only at a store to the memory, which cannot fail cleanly.
        Files.write(file, new byte[BYTES]);
      }
      try (FileChannel channel = FileChannel.open(file, READ, WRITE)) {
        return channel
            .map(FileChannel.MapMode.READ_WRITE, 0, BYTES)
            .order(ByteOrder.LITTLE_ENDIAN)
            .asLongBuffer();
      }
    } catch (IOException e) {
      LOG.warn("Cannot write {}: {}", file, e.toString()); // A full disk can still be read.
      return LongBuffer.allocate(World.LASTING_WORDS);
    }
  }
}
