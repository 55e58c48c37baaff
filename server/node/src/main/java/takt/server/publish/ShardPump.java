package takt.server.publish;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import takt.api.connector.ShardProgress;
import takt.api.connector.ShardWriter;
import takt.api.connector.WholeBatch;
import takt.client.Batch;
import takt.client.JobReader;
import takt.runtime.OutputSchema;

/**
 * Moves batches from the commit log to one claimed shard.
 *
 * <p>A batch with rows is committed at once; empty batches wait up to a second. No shard writes or
 * commits before all others have committed every batch with rows that precedes its transaction. So
 * batches show in order if a transaction has only one with rows. A sink's only shard needs no such
 * bound, and lets the batches that are at hand share a transaction.
 *
 * <p>No shard commits beyond the {@link ShardLead}. So that this costs a backlog no time, shard 0
 * also takes the batches at hand that are not its own.
 */
final class ShardPump {
  private static final Duration LONGEST_TRANSACTION = Duration.ofMillis(250);
  private static final Duration IDLE_COMMIT = Duration.ofSeconds(1);

  /** How soon shard 0 looks again for the other shards' commits. */
  private static final Duration WHOLE_POLL = Duration.ofMillis(100);

  private final JobReader reader;
  private final BatchOrder order;
  private final ShardWriter writer;
  private final ShardPermit permit;
  private final ShardLead lead;
  private final boolean tellsWhole;
  private final boolean isAlone;
  private final LongConsumer wholeBefore;
  private final List<SinkRows> outputs = new ArrayList<>();

  /** Batches that are written here, but that {@link ShardWriter#whole} has not heard of. */
  private final Deque<WholeBatch> untold = new ArrayDeque<>();

  private ShardProgress committed;
  private long nextBatch;

  /** The batch after the last with rows: of all read, and of those before the open transaction. */
  private long afterRows;

  private long afterCommittedRows;
  private long othersReached;
  private long committedNanos = System.nanoTime();

  /** The reader starts at the claimed progress's {@code nextWhole}. */
  ShardPump(
      JobReader reader,
      BatchOrder order,
      ShardWriter writer,
      ShardPermit permit,
      ShardLead lead,
      int shard,
      int shards,
      LongConsumer wholeBefore) {
    this.reader = reader;
    this.order = order;
    this.writer = writer;
    this.permit = permit;
    this.lead = lead;
    tellsWhole = shard == 0;
    isAlone = shards == 1;
    this.wholeBefore = wholeBefore;
    for (OutputSchema output : order.outputs()) {
      outputs.add(new SinkRows(output));
    }
    committed = writer.claimedAt();
    nextBatch = committed.nextBatch();
    // Which earlier batches had rows is not known, and idle shards commit within a second. Shard 0
    // learns it from here on, and must not wait for an idle shard that waits for the lead.
    afterRows = committed.nextWhole();
    afterCommittedRows = afterRows;
  }

  /**
   * Returns once the job has ended and all is committed.
   *
   * @param isAwaited whether the job waits for the sink to have the batches before this one, and no
   *     more; the sink may then not put their commit off
   */
  void run(LongPredicate isAwaited, RepeatingTask.Work afterCommit)
      throws IOException, InterruptedException {
    tellWholeBefore();
    boolean more = true;
    while (more || !untold.isEmpty()) {
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
      if (tellsWhole) {
        lead.raiseTo(committed.nextBatch());
      }
      if (!more) {
        writer.othersNextBatch(nextBatch);
      } else if (reader.awaitNext(WHOLE_POLL)) {
        more = writeWhatIsAtHand();
      }
      boolean due = !more || System.nanoTime() - committedNanos >= IDLE_COMMIT.toNanos();
      boolean rowsWait = afterRows > afterCommittedRows || (hasUntoldRows() && isNextWhole());
      if ((rowsWait || (due && (nextBatch > committed.nextBatch() || isNextWhole())))
          && (!isAlone || !more || writer.wantsCommit() || isAwaited.test(nextBatch))) {
        commit();
        afterCommit.run();
      }
    }
  }

  /** False if the job has ended. */
  private boolean writeWhatIsAtHand() throws IOException {
    long startNanos = System.nanoTime();
    do {
      Batch batch = reader.next();
      if (batch == null) {
        return false;
      }
      write(batch);
    } while ((isAlone
            || afterRows == afterCommittedRows
            || (tellsWhole && !order.hasPartIn().test(nextBatch)))
        && reader.hasWholeBatch()
        && System.nanoTime() - startNanos < LONGEST_TRANSACTION.toNanos());
    return true;
  }

  private void write(Batch batch) throws IOException {
    boolean fresh = batch.number() >= nextBatch;
    if (fresh && order.hasPartIn().test(batch.number())) {
      order.read(reader, rows -> write(batch.number(), rows));
    } else {
      while (reader.nextRows() != null) {
        // The shard has these rows already, or they are another's.
      }
    }
    // The digest tells of rows in other shards. It is a sum of 64-bit hashes.
    if (batch.digest() != 0) {
      afterRows = batch.number() + 1;
      afterCommittedRows = fresh ? afterCommittedRows : afterRows;
    }
    long last = reader.skipRun();
    nextBatch = Math.max(nextBatch, last + 1);
    if (tellsWhole) {
      keep(new WholeBatch(batch.number(), last, batch.records(), batch.digest()));
    }
  }

  private void write(long batch, byte[] rows) throws IOException {
    // A row may lock a key that another shard has yet to write for an earlier batch.
    awaitOthers();
    for (int output = 0; output < outputs.size(); output++) {
      writer.write(batch, output, outputs.get(output).open(rows));
      afterRows = outputs.get(output).hadRows() ? batch + 1 : afterRows;
    }
  }

  private void keep(WholeBatch batch) {
    WholeBatch before = untold.peekLast();
    if (before != null && isEmpty(before) && isEmpty(batch)) {
      untold.removeLast();
      untold.add(new WholeBatch(before.batch(), batch.lastBatch(), 0, 0));
    } else {
      untold.add(batch);
    }
  }

  private void awaitOthers() throws IOException {
    while (othersReached < afterCommittedRows) {
      if (Thread.currentThread().isInterrupted()) {
        throw new InterruptedIOException();
      }
      othersReached = writer.othersNextBatch(afterCommittedRows);
    }
  }

  private void commit() throws IOException, InterruptedException {
    permit.cover(nextBatch, !reader.isCaughtUp());
    awaitOthers();
    if (!tellsWhole) {
      lead.await(nextBatch);
    }
    long nextWhole = tellsWhole ? committed.nextWhole() : nextBatch;
    long others = writer.othersNextBatch(0);
    while (!untold.isEmpty() && untold.getFirst().batch() < others) {
      WholeBatch batch = untold.removeFirst();
      if (batch.lastBatch() >= others) {
        untold.addFirst(new WholeBatch(others, batch.lastBatch(), 0, 0));
        batch = new WholeBatch(batch.batch(), others - 1, 0, 0);
      }
      writer.whole(batch);
      nextWhole = batch.lastBatch() + 1;
    }
    ShardProgress progress = new ShardProgress(nextBatch, nextWhole);
    writer.commit(progress);
    committed = progress;
    committedNanos = System.nanoTime();
    afterCommittedRows = afterRows;
    if (tellsWhole) {
      lead.raiseTo(nextBatch);
    }
    tellWholeBefore();
  }

  private boolean hasUntoldRows() {
    return !untold.stream().allMatch(ShardPump::isEmpty);
  }

  private boolean isNextWhole() throws IOException {
    return !untold.isEmpty() && untold.getFirst().batch() < writer.othersNextBatch(0);
  }

  private void tellWholeBefore() {
    if (tellsWhole) {
      wholeBefore.accept(committed.nextWhole());
    }
  }

  private static boolean isEmpty(WholeBatch batch) {
    return batch.records() == 0 && batch.digest() == 0;
  }
}
