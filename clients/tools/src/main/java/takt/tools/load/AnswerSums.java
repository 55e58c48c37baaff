package takt.tools.load;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import takt.connectors.synthetic.SyntheticLog;
import takt.reference.BatchResult;
import takt.reference.FraudRow;
import takt.reference.Log;
import takt.reference.ParallelFraud;
import takt.reference.Weights;

/**
 * Checks answers by their sums, which take little memory and can be added up from many listeners.
 * The counts say where the job has cut each batch. The reference job then runs on those cuts, and a
 * row that is wrong, missing or repeated shows in its batch's digest.
 */
final class AnswerSums extends AnswerCheck {
  /** Some of a batch's answers: the sum of their hashes, and how many each partition has. */
  record Sums(long batch, long digest, int[] counts) {}

  private static final class Batch {
    final int[] counts;
    long digest;

    Batch(int partitions) {
      counts = new int[partitions];
    }
  }

  private final SyntheticLog log;
  private final NavigableMap<Long, Batch> batches = new TreeMap<>();
  private @Nullable Batch last;
  private long lastBatch;
  private volatile long answered;

  AnswerSums(SyntheticLog log) {
    this.log = log;
  }

  @Override
  @SuppressWarnings("NonAtomicVolatileUpdate")
  void take(Answer answer, long index) {
    if (last == null || lastBatch != answer.batch) {
      lastBatch = answer.batch;
      last = batch(lastBatch);
    }
    last.counts[answer.partition]++;
    last.digest += rowOf(answer, index).hash();
    answered++;
  }

  @Override
  long answered() {
    return answered;
  }

  List<Sums> sums() {
    List<Sums> all = new ArrayList<>();
    batches.forEach((batch, its) -> all.add(new Sums(batch, its.digest, its.counts)));
    return all;
  }

  @SuppressWarnings("NonAtomicVolatileUpdate")
  void add(Collection<Sums> others) {
    for (Sums other : others) {
      Batch batch = batch(other.batch());
      batch.digest += other.digest();
      for (int partition = 0; partition < batch.counts.length; partition++) {
        batch.counts[partition] += other.counts()[partition];
        answered += other.counts()[partition];
      }
    }
  }

  @Override
  List<String> finish(long intervalMs) {
    NavigableMap<Long, long[]> ends = new TreeMap<>();
    long[] counts = new long[log.partitions()];
    batches.forEach(
        (batch, its) -> {
          for (int partition = 0; partition < counts.length; partition++) {
            counts[partition] += its.counts[partition];
          }
          ends.put(batch, counts.clone());
        });
    for (int partition = 0; partition < counts.length; partition++) {
      if (counts[partition] != log.endOffset(partition)) {
        problem(
            "partition %d has %d answers to %d records"
                .formatted(partition, counts[partition], log.endOffset(partition)));
      }
    }
    if (problems().isEmpty() && !ends.isEmpty()) {
      for (BatchResult right : ParallelFraud.run(new Cut(log, ends, intervalMs), Weights.DEFAULT)) {
        Batch heard = batches.get(right.batch());
        if (heard != null && heard.digest != right.digest()) {
          problem("the answers of batch " + right.batch() + " are not the plain loop's");
        }
      }
    }
    return problems();
  }

  private Batch batch(long batch) {
    return batches.computeIfAbsent(batch, any -> new Batch(log.partitions()));
  }

  private FraudRow rowOf(Answer answer, long index) {
    if (answer.rejected()) {
      return new FraudRow.Reject(answer.batch, answer.partition, index);
    }
    var row =
        new FraudRow.Decision(
            answer.batch, answer.partition, index, answer.txnId, Math.toIntExact(answer.score));
    if (!row.decision().equals(answer.decision)) {
      problem(row + " has the decision " + answer.decision);
    }
    return row;
  }

  /** A log in the batches that end at these offsets. */
  private record Cut(SyntheticLog log, NavigableMap<Long, long[]> ends, long intervalMs)
      implements Log {
    @Override
    public int partitions() {
      return log.partitions();
    }

    @Override
    public long batches() {
      return ends.lastKey() + 1;
    }

    @Override
    public long firstOffset(int partition, long batch) {
      var before = ends.lowerEntry(batch);
      return before == null ? 0 : before.getValue()[partition];
    }

    @Override
    public void read(int partition, long offset, int count, byte[] into, int start) {
      log.read(partition, offset, count, into, start);
    }
  }
}
