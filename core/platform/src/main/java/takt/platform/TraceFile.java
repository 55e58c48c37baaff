package takt.platform;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.slf4j.LoggerFactory;

/**
 * Appends lines to a file, some at a time and on another thread. Lines are dropped while the disk
 * is too slow for them or fails. A full file becomes {@code NAME.1}, in place of the one before.
 */
final class TraceFile implements Consumer<String> {
  static final long FULL_BYTES = 128 << 20;

  /** About a second of one job. Those of a process that is killed are lost. */
  static final int WRITE_CHARS = 8 << 10;

  private static final int MOST_WAITING_CHARS = 4 << 20;

  private final Path file;
  private final long fullBytes;
  private final Executor writer;
  private final StringBuilder waiting = new StringBuilder();
  private boolean isWriting;
  private boolean hasFailed;

  TraceFile(Path file, long fullBytes, Executor writer) {
    this.file = file;
    this.fullBytes = fullBytes;
    this.writer = writer;
  }

  @Override
  public synchronized void accept(String line) {
    if (waiting.length() < MOST_WAITING_CHARS) {
      waiting.append(line).append('\n');
    }
    if (!isWriting && waiting.length() >= WRITE_CHARS) {
      isWriting = true;
      writer.execute(this::write);
    }
  }

  private synchronized String take() {
    String lines = waiting.toString();
    waiting.setLength(0);
    return lines;
  }

  private void write() {
    try {
      Files.writeString(file, take(), CREATE, APPEND);
      if (Files.size(file) >= fullBytes) {
        Files.move(file, file.resolveSibling(file.getFileName() + ".1"), REPLACE_EXISTING);
      }
    } catch (IOException e) {
      if (!hasFailed) {
        LoggerFactory.getLogger(TraceFile.class).warn("The trace {} lacks lines", file, e);
      }
      hasFailed = true;
    }
    synchronized (this) {
      isWriting = false;
    }
  }
}
