package takt.engine.publish;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import takt.api.connector.LogException;
import takt.api.connector.Logs;
import takt.api.connector.RestorableLogs;
import takt.api.connector.WholeBatch;

/**
 * Finds where a restored job goes on in its original's sink. It claims the sink, reads the listing,
 * waits until the restored job has made each listed batch with the same digest, and counts those
 * batches' rows. Used on the loop.
 *
 * <p>The original job may still run. It hears of no listed entry after the claim, which bounds what
 * it can do. It can write rows of the next {@linkplain ArchiveTuning#unlistedBatches few batches},
 * which are the restored job's rows too. And it can make one more write at the listing's end. So
 * the restored job then publishes one batch, and takes over once more: whichever of the two has got
 * that entry, the listing is now the restored job's alone.
 */
final class Takeover {
  /** A read of the listing, with its entries decoded. */
  private record RowPage(Logs.Listed found, List<WholeBatch> batches) {}

  private final BatchPass.Context context;
  private final RestorableLogs logs;
  private final CommittedBatches outputs;
  private final AppendProgress from;
  private final Consumer<AppendProgress.Mark> done;
  private final Deque<WholeBatch> listed = new ArrayDeque<>();
  private final Deque<CommittedBatch> own = new ArrayDeque<>();
  private final long[] entries;
  private final int listLog;

  /** The first batch that is not yet counted. */
  private long batch;

  /** How many offsets before the stored tip the reading began. */
  private long back;

  /**
   * @param outputs starts at the mark's batch
   * @param done gets the mark at the listing's end
   */
  Takeover(
      BatchPass.Context context,
      CommittedBatches outputs,
      AppendProgress from,
      Consumer<AppendProgress.Mark> done) {
    this.context = context;
    this.outputs = outputs;
    this.from = from;
    this.done = done;
    logs = (RestorableLogs) context.openLogs().logs;
    entries = from.mark().entries().clone();
    listLog = entries.length - 1;
    batch = from.mark().nextBatch();
  }

  void begin(int generation) {
    long ahead = Math.max(0, from.tip(listLog).entries() - entries[listLog]);
    ask(() -> logs.takeOver(generation).thenApply(won -> ahead), this::readBack);
  }

  /** The stored tip may be ahead of the mark, and the entries between the two count too. */
  private void readBack(long offsets) {
    Logs.Tip tip = from.tip(listLog);
    back = offsets;
    read(
        back == 0
            ? tip
            : new Logs.Tip(entries[listLog], Math.max(0, tip.offset() - back), tip.identity()));
  }

  /** Other writers' entries may have pushed the job's further back. */
  private void reachedEnd() {
    Logs.Tip tip = from.tip(listLog);
    if (entries[listLog] < tip.entries() && back < tip.offset()) {
      readBack(2 * back);
    } else {
      done.accept(new AppendProgress.Mark(batch, entries));
    }
  }

  private void read(Logs.Tip after) {
    ask(
        () -> logs.listedAfter(after),
        found -> ask(() -> CompletableFuture.completedFuture(decode(found)), this::take));
  }

  private RowPage decode(Logs.Listed found) throws IOException {
    List<WholeBatch> batches = new ArrayList<>();
    for (Logs.Entry entry : found.entries()) {
      batches.add(logs.decode(entry));
    }
    return new RowPage(found, batches);
  }

  private void take(RowPage page) {
    Logs.Listed found = page.found();
    page.batches().stream()
        .skip(Math.max(0, entries[listLog] - found.first()))
        .forEach(listed::add);
    entries[listLog] = Math.max(entries[listLog], found.first() + found.entries().size());
    Logs.Tip rest = found.rest();
    compare(rest == null ? this::reachedEnd : () -> read(rest));
  }

  /** Runs of empty batches may begin and end anywhere. Batches whose entries have expired pass. */
  private void compare(Runnable then) {
    while (!listed.isEmpty()) {
      if (own.isEmpty()) {
        outputs.read(batch, read -> goOnWith(read, then));
        return;
      }
      WholeBatch theirs = listed.getFirst();
      CommittedBatch next = own.getFirst();
      WholeBatch ours = next.whole();
      if (ours.lastBatch() >= theirs.batch()
          && (ours.records() != theirs.records() || ours.digest() != theirs.digest())) {
        context.failed().accept(refusal());
        return;
      }
      batch = Math.min(ours.lastBatch(), theirs.lastBatch()) + 1;
      if (theirs.lastBatch() < batch) {
        listed.removeFirst();
      }
      if (ours.lastBatch() < batch && !own.removeFirst().pieces().isEmpty()) {
        count(next, then);
        return;
      }
    }
    then.run();
  }

  private void goOnWith(List<CommittedBatch> read, Runnable then) {
    if (read.isEmpty()) {
      context.failed().accept(new IllegalStateException("batch " + batch + " is no longer kept"));
    } else {
      own.addAll(read);
      compare(then);
    }
  }

  private void count(CommittedBatch output, Runnable then) {
    new BatchPass(
        context,
        output,
        BatchPass.Start.fresh(context, output, null),
        null,
        step -> {
          Arrays.setAll(entries, log -> entries[log] + step.counts()[log]);
          compare(then);
        });
  }

  private <T> void ask(Callable<CompletableFuture<T>> question, Consumer<T> answered) {
    context.openLogs().ask(context.scope(), question, answered, context.failed());
  }

  private LogException refusal() {
    return new LogException(
        LogException.Kind.LOST,
        "batch %d has come out otherwise than %s has it from the archived job, so this job cannot go on there."
            .formatted(batch, context.openLogs().route.about("the sink")),
        "Delete it with --drop-unpublished, and submit it from the archive again, with the options"
            + " and the source's address as they were.");
  }
}
