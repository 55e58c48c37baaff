package takt.server.job;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import takt.api.connector.LogSink;
import takt.api.connector.Logs;
import takt.api.connector.RestorableLogs;
import takt.api.connector.WholeBatch;

/** Reads which batches a sink lists, without claiming it. Calls block. */
record SinkListing(RestorableLogs logs) {
  private static final long PATIENCE_S = 60;

  /**
   * A step that finds no earlier entry has met others' entries. After so many, the job's have
   * expired.
   */
  private static final int MOST_MISSES = 32;

  /** All from a batch to the listing's end, but for those that have expired. */
  List<WholeBatch> from(long batch, LogSink.Opening reached) throws IOException {
    List<WholeBatch> all = new ArrayList<>();
    for (Logs.Tip next = tipBefore(batch, reached); next != null; ) {
      Logs.Listed page = read(next);
      for (Logs.Entry entry : page.entries()) {
        all.add(logs.decode(entry));
      }
      next = page.rest();
    }
    all.removeIf(listed -> listed.lastBatch() < batch);
    return all;
  }

  /**
   * Steps back from the stored tip. A batch has one entry at most, and no step is longer than the
   * job's entries before it, so none leads into an earlier job's.
   */
  private Logs.Tip tipBefore(long batch, LogSink.Opening reached) throws IOException {
    Logs.Tip tip = reached.tips().get(reached.tips().size() - 1);
    long before = tip.entries();
    long step = Math.min(before, Math.max(1, reached.firstBatch() - batch));
    for (int misses = 0; step > 0 && tip.offset() > 0 && misses < MOST_MISSES; ) {
      tip = new Logs.Tip(before - step, Math.max(0, tip.offset() - step), tip.identity());
      Logs.Listed page = read(tip);
      if (page.entries().isEmpty() || page.first() >= before) {
        misses++;
        step = Math.min(before, 2 * step);
      } else {
        before = page.first();
        step = Math.min(before, logs.decode(page.entries().get(0)).batch() - batch);
      }
    }
    return tip;
  }

  private Logs.Listed read(Logs.Tip after) throws IOException {
    try {
      return logs.listedAfter(after).get(PATIENCE_S, TimeUnit.SECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    } catch (ExecutionException | TimeoutException e) {
      throw new IOException("a sink's list of batches cannot be read: " + e.getMessage(), e);
    }
  }
}
