package takt.tools.load;

import java.util.Arrays;
import java.util.List;
import takt.connectors.synthetic.SyntheticLog;
import takt.reference.FraudLoop;
import takt.reference.FraudRow;
import takt.reference.Txn;
import takt.reference.Weights;

/**
 * Checks the fraud job's answers to a {@link TopicFeed}: one for each record, and each the plain
 * loop's. Which batch a record falls in is the job's choice, so the loop takes the batches from the
 * answers.
 */
final class Audit extends AnswerCheck {
  private static final int BYTES_A_RECORD = Integer.BYTES + Short.BYTES;
  private static final List<String> DECISIONS = List.of("APPROVE", "REVIEW", "DECLINE");
  private static final short REJECTED = -1;
  private static final int UNANSWERED = 0;

  private final TopicFeed feed;
  private final SyntheticLog log;

  /** By partition and offset in the log: the batch plus one, and the score with its decision. */
  private final int[][] batches;

  private final short[][] outcomes;
  private final long[] txnIdSums;
  private volatile long answered;

  Audit(TopicFeed feed) {
    this.feed = feed;
    log = feed.log();
    long most =
        Math.min(Integer.MAX_VALUE - 8, Runtime.getRuntime().maxMemory() / 2 / BYTES_A_RECORD);
    if (log.profile().records() > most) {
      throw new IllegalArgumentException(
          "the profile has %d records, and this process has memory to check %d; shorten it, or use --part"
              .formatted(log.profile().records(), most));
    }
    batches = new int[log.partitions()][];
    outcomes = new short[log.partitions()][];
    txnIdSums = new long[log.partitions()];
    Arrays.setAll(batches, partition -> new int[(int) log.endOffset(partition)]);
    Arrays.setAll(outcomes, partition -> new short[(int) log.endOffset(partition)]);
  }

  @Override
  long answered() {
    return answered;
  }

  @Override
  @SuppressWarnings("NonAtomicVolatileUpdate")
  void take(Answer answer, long offset) {
    int index = (int) offset;
    if (batches[answer.partition][index] != UNANSWERED) {
      problem(place(answer.partition, index) + " is answered twice");
      return;
    }
    batches[answer.partition][index] = Math.toIntExact(answer.batch + 1);
    outcomes[answer.partition][index] =
        answer.rejected() ? REJECTED : outcome(answer.score, answer.decision);
    txnIdSums[answer.partition] += answer.rejected() ? 0 : answer.txnId * (2L * index + 1);
    answered++;
  }

  @Override
  List<String> finish(long intervalMs) {
    for (int partition = 0; partition < batches.length; partition++) {
      checkOrder(partition);
    }
    if (problems().isEmpty() && feed.isAllOfTopic()) {
      checkValues(intervalMs);
    }
    return problems();
  }

  private void checkOrder(int partition) {
    int[] batch = batches[partition];
    for (int index = 0; index < batch.length; index++) {
      if (batch[index] == UNANSWERED) {
        problem(place(partition, index) + " has no decision and no reject");
        return;
      }
      if (index > 0 && batch[index] < batch[index - 1]) {
        problem(place(partition, index) + " is in an earlier batch than the record before it");
        return;
      }
    }
  }

  private void checkValues(long intervalMs) {
    FraudLoop loop = new FraudLoop(intervalMs, Weights.DEFAULT);
    byte[] bytes = new byte[Txn.BYTES];
    int[] next = new int[batches.length];
    for (int batch = lowestNext(next); batch != Integer.MAX_VALUE; batch = lowestNext(next)) {
      for (int p = 0; p < next.length; p++) {
        for (; next[p] < batches[p].length && batches[p][next[p]] == batch; next[p]++) {
          log.read(p, next[p], 1, bytes, 0);
          compare(loop.next(batch - 1L, p, next[p], Txn.at(bytes, 0)));
        }
      }
    }
    if (Arrays.stream(txnIdSums).anyMatch(sum -> sum != 0)) {
      problem("some decisions have another txn_id than their records");
    }
  }

  private void compare(FraudRow right) {
    short wanted = REJECTED;
    if (right instanceof FraudRow.Decision decision) {
      wanted = outcome(decision.score(), decision.decision());
      txnIdSums[right.partition()] -= decision.txnId() * (2 * right.offset() + 1);
    }
    if (outcomes[right.partition()][(int) right.offset()] != wanted) {
      problem(place(right.partition(), right.offset()) + " is not answered with " + right);
    }
  }

  private int lowestNext(int[] next) {
    int lowest = Integer.MAX_VALUE;
    for (int partition = 0; partition < next.length; partition++) {
      if (next[partition] < batches[partition].length) {
        lowest = Math.min(lowest, batches[partition][next[partition]]);
      }
    }
    return lowest;
  }

  private static short outcome(long score, String decision) {
    return (short) (4 * score + DECISIONS.indexOf(decision) + 1);
  }

  private String place(int partition, long index) {
    return "offset " + (feed.firstOffsets().get(partition) + index) + " of partition " + partition;
  }
}
