package takt.client;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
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
 * A failure comes after all the rows before it.
 */
public final class RowExport {
  /** What a thread makes ahead of its turn at most, give or take a writer's buffer. */
  private static final int MAX_AHEAD_BYTES = 4 << 20;

  /** A block's place in the order. {@code written} fails if any block up to this one has failed. */
  private record Turn(
      byte[] rows, CompletableFuture<Void> before, CompletableFuture<Void> written) {}

  private final JobReader reader;
  private final OutputSchema schema;
  private final Function<OutputStream, RowWriter> format;
  private final OutputStream out;
  private CompletableFuture<Void> latest = CompletableFuture.completedFuture(null);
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
    for (int i = 1; i < threads; i++) {
      others.add(
          CompletableFuture.runAsync(this::work, task -> new Thread(task, "export").start()));
    }
    work();
    others.forEach(CompletableFuture::join);
    try {
      latest.join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof IOException cause) {
        throw cause;
      }
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  private void work() {
    RowReader row = new RowReader(schema);
    Ahead ahead = new Ahead();
    RowWriter writer = format.apply(ahead);
    for (Turn turn = nextTurn(); turn != null; turn = nextTurn()) {
      try {
        ahead.before = turn.before();
        row.open(turn.rows());
        while (row.next()) {
          writer.write(row);
        }
        writer.flush();
        turn.written().complete(null);
      } catch (IOException | RuntimeException | Error e) {
        turn.written().completeExceptionally(e);
        reader.close(); // Wakes a thread that waits for the next batch.
        return;
      }
    }
  }

  private synchronized @Nullable Turn nextTurn() {
    try {
      while (!ended) {
        byte[] rows = reader.nextRows();
        if (rows != null) {
          Turn turn = new Turn(rows, latest, new CompletableFuture<>());
          latest = turn.written();
          return turn;
        }
        ended = reader.next() == null;
      }
    } catch (RuntimeException e) {
      ended = true;
      latest = latest.thenCompose(unused -> CompletableFuture.failedFuture(e));
    }
    return null;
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
