package takt.client;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.BufferOverflowException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import takt.runtime.OutputSchema;
import takt.runtime.RowReader;

/**
 * Writes all rows of one output as text, in the reader's order. Making text is the slow part, so
 * several threads take a block each, and write in turn. Each block is flushed as soon as it can be.
 * A follower makes the text of pushed blocks before their commit. A failure comes after all the
 * rows before it.
 */
public final class RowExport {
  /** What a thread makes ahead of its turn at most, give or take a writer's buffer. */
  private static final int MAX_AHEAD_BYTES = 4 << 20;

  /** A block with more text than this is left to its turn. */
  private static final int MAX_EARLY_BYTES = 16 << 20;

  private static final int WRITE_BYTES = 256 << 10;

  /**
   * A place in the order: texts that were made early, and then perhaps a block's rows. {@code
   * written} fails if any turn up to this one has failed.
   */
  private record Turn(
      List<byte[]> texts,
      byte @Nullable [] rows,
      long batch,
      CompletableFuture<Void> before,
      CompletableFuture<Void> written) {}

  private final JobReader reader;
  private final OutputSchema schema;
  private final Function<OutputStream, RowWriter> format;
  private final OutputStream out;
  private CompletableFuture<Void> latest = CompletableFuture.completedFuture(null);
  private long batch;
  private boolean ended;

  public RowExport(
      JobReader reader,
      OutputSchema schema,
      Function<OutputStream, RowWriter> format,
      OutputStream out) {
    this.reader = reader;
    this.schema = schema;
    this.format = format;
    this.out = out;
  }

  /** Returns after the reader's last batch. The caller's thread is one of the threads. */
  public void run(int threads) throws IOException {
    List<CompletableFuture<Void>> others = new ArrayList<>();
    try (EarlyWork<byte[]> early = new EarlyWork<>(reader, EarlyText::new, text -> text.length)) {
      for (int i = 1; i < threads; i++) {
        others.add(
            CompletableFuture.runAsync(
                () -> work(early), task -> new Thread(task, "export").start()));
      }
      work(early);
      others.forEach(CompletableFuture::join);
    }
    try {
      latest.join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof IOException cause) {
        throw cause;
      }
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  private void work(EarlyWork<byte[]> early) {
    RowReader row = new RowReader(schema);
    Ahead ahead = new Ahead();
    RowWriter writer = format.apply(ahead);
    for (Turn turn = nextTurn(early); turn != null; turn = nextTurn(early)) {
      try {
        ahead.before = turn.before();
        for (byte[] text : turn.texts()) {
          ahead.writeInTurn(text);
        }
        boolean known = turn.rows() == null || write(row.open(turn.rows()), writer);
        writer.flush();
        if (!known) {
          throw new TaktException(
              "an upgrade has given the output '%s' more columns; to get them, read again from batch %d"
                  .formatted(schema.name(), turn.batch()));
        }
        turn.written().complete(null);
      } catch (IOException | RuntimeException | Error e) {
        turn.written().completeExceptionally(e);
        reader.close(); // Wakes a thread that waits for the next batch.
        return;
      }
    }
  }

  /** False, with nothing written, if the rows have columns that the schema lacks. */
  private static boolean write(RowReader row, RowWriter writer) {
    while (row.next()) {
      if (row.hasUnknownColumns()) {
        return false;
      }
      writer.write(row);
    }
    return true;
  }

  /** Early texts share a turn, since passing it on for each of hundreds would take too long. */
  private synchronized @Nullable Turn nextTurn(EarlyWork<byte[]> early) {
    List<byte[]> texts = new ArrayList<>();
    long textBytes = 0;
    try {
      while (!ended) {
        byte[] rows = reader.nextRows();
        byte[] text = rows == null ? null : early.take();
        if (text != null) {
          texts.add(text);
          textBytes += text.length;
          if (textBytes >= MAX_AHEAD_BYTES) {
            return turnOf(texts, null);
          }
        } else if (rows != null || !texts.isEmpty()) {
          return turnOf(texts, rows);
        } else {
          Batch next = reader.next();
          ended = next == null;
          batch = next == null ? batch : next.number();
        }
      }
      return null;
    } catch (RuntimeException e) {
      ended = true;
      Turn last = texts.isEmpty() ? null : turnOf(texts, null);
      latest = latest.thenCompose(unused -> CompletableFuture.failedFuture(e));
      return last;
    }
  }

  private Turn turnOf(List<byte[]> texts, byte @Nullable [] rows) {
    Turn turn = new Turn(texts, rows, batch, latest, new CompletableFuture<>());
    latest = turn.written();
    return turn;
  }

  /** Makes the whole text of a block, on one thread. */
  private final class EarlyText extends ByteArrayOutputStream implements Function<byte[], byte[]> {
    private final RowReader row = new RowReader(schema);
    private final RowWriter writer = format.apply(this);

    @Override
    public byte[] apply(byte[] rows) {
      reset();
      if (!RowExport.write(row.open(rows), writer)) {
        throw new IllegalStateException("the block is left to its turn, which names its batch");
      }
      try {
        writer.flush();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      return toByteArray();
    }

    @Override
    public synchronized void write(byte[] bytes, int start, int length) {
      if (length > MAX_EARLY_BYTES - size()) {
        throw new BufferOverflowException();
      }
      super.write(bytes, start, length);
    }
  }

  /** Holds a thread's text until its turn. */
  private final class Ahead extends ByteArrayOutputStream {
    CompletableFuture<Void> before = CompletableFuture.completedFuture(null);

    @Override
    public synchronized void write(byte[] bytes, int start, int length) {
      super.write(bytes, start, length);
      if (size() >= MAX_AHEAD_BYTES) {
        flush();
      }
    }

    /** Joins short texts, and lets no copy stand between a long one and the stream. */
    void writeInTurn(byte[] text) throws IOException {
      if (size() + text.length >= WRITE_BYTES) {
        flush();
      }
      (text.length >= WRITE_BYTES ? out : this).write(text);
    }

    @Override
    public void flush() {
      before.join();
      try {
        writeTo(out);
        out.flush();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      reset();
    }
  }
}
