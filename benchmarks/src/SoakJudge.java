import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.InflaterInputStream;
import org.HdrHistogram.Histogram;
import takt.connectors.synthetic.Profile;
import takt.connectors.synthetic.SyntheticLog;
import takt.reference.FraudLoop;
import takt.reference.FraudRow;
import takt.reference.Txn;
import takt.reference.Weights;

/**
 * Holds a soak's answers against the plain loop: FOLDER. Which batch a record falls in is the job's
 * choice, so the loop takes the batches from the answers.
 *
 * <p>It reads the file {@code weights}, in which a line is a first batch and nine weights. It writes
 * {@code slots}: for each 100 ms, the records due in it, those late or missing, and the worst ms.
 */
public final class SoakJudge {
  private static final JsonFactory JSON = new JsonFactory();
  private static final List<String> DECISIONS = List.of("APPROVE", "REVIEW", "DECLINE");
  private static final int BATCH_MS = 100;
  private static final int LATE_MS = 400;
  private static final int NO_BATCH = Integer.MAX_VALUE;
  private static final short REJECTED = -1;

  private final SyntheticLog log;
  private final long startMs;
  private final long warmUpMs;

  /** By partition and offset. */
  private final int[][] batches;

  private final short[][] outcomes;
  private final int[][] idHashes;
  private final long[] inTime;
  private final long[] worstMs;
  private final long[] lastBatches = new long[2];
  private final Histogram warm = new Histogram(3);
  private final Histogram cold = new Histogram(3);
  private final Map<String, Long> problems = new TreeMap<>();

  private SoakJudge(Path folder) throws IOException {
    log = new SyntheticLog(Profile.read(folder.resolve("profile.json")));
    startMs = Long.parseLong(Files.readString(folder.resolve("start_ms")));
    warmUpMs = log.profile().phases().get(0).durationMs();
    batches = new int[log.partitions()][];
    outcomes = new short[log.partitions()][];
    idHashes = new int[log.partitions()][];
    for (int p = 0; p < log.partitions(); p++) {
      batches[p] = new int[(int) log.endOffset(p)];
      outcomes[p] = new short[batches[p].length];
      idHashes[p] = new int[batches[p].length];
      Arrays.fill(batches[p], NO_BATCH);
    }
    inTime = new long[(int) (log.profile().durationMs() / BATCH_MS)];
    worstMs = new long[inTime.length];
  }

  public static void main(String[] args) throws IOException {
    Path folder = Path.of(args[0]);
    SoakJudge judge = new SoakJudge(folder);
    judge.read(folder.resolve("answers"));
    judge.writeSlots(folder.resolve("slots"));
    long compared = judge.compare(weights(folder.resolve("weights")));
    show("the warm-up", judge.cold);
    show("after it", judge.warm);
    System.out.printf("%,d of %,d records compared with the plain loop%n", compared, judge.log.profile().records());
    judge.problems.forEach((what, count) -> System.out.printf("WRONG: %,d %s%n", count, what));
    System.exit(judge.problems.isEmpty() ? 0 : 1);
  }

  private static void show(String when, Histogram ms) {
    System.out.printf(
        "%s: %,d answers, p50 %d ms, p99 %d ms, p99.9 %d ms, worst %d ms%n",
        when,
        ms.getTotalCount(),
        ms.getValueAtPercentile(50),
        ms.getValueAtPercentile(99),
        ms.getValueAtPercentile(99.9),
        ms.getMaxValue());
  }

  private static Weights weights(Path file) throws IOException {
    Weights weights = Weights.DEFAULT;
    for (String line : Files.readAllLines(file)) {
      long[] numbers = Arrays.stream(line.split(" ")).mapToLong(Long::parseLong).toArray();
      weights = weights.changedFrom(numbers[0], Arrays.copyOfRange(numbers, 1, numbers.length));
    }
    return weights;
  }

  private void read(Path file) throws IOException {
    var inflated = new InflaterInputStream(new BufferedInputStream(Files.newInputStream(file)));
    try (var in = new DataInputStream(new BufferedInputStream(inflated, 1 << 16))) {
      byte[] json = new byte[1 << 16];
      while (true) {
        long seenMs = in.readLong();
        for (int left = in.readInt(); left > 0; left--) {
          int length = in.readUnsignedShort();
          in.readFully(json, 0, length);
          take(JSON.createParser(json, 0, length), seenMs);
        }
      }
    } catch (EOFException end) {
      // What is cut off counts as missing.
    }
  }

  private void take(JsonParser row, long seenMs) throws IOException {
    int batch = 0, partition = 0, offset = 0, score = 0;
    long id = 0;
    String decision = null;
    try (row) {
      row.nextToken();
      for (String key = row.nextFieldName(); key != null; key = row.nextFieldName()) {
        row.nextToken();
        switch (key) {
          case "batch" -> batch = row.getIntValue();
          case "partition" -> partition = row.getIntValue();
          case "offset" -> offset = row.getIntValue();
          case "txn_id" -> id = row.getLongValue();
          case "score" -> score = row.getIntValue();
          case "decision" -> decision = row.getText();
          default -> row.skipChildren();
        }
      }
    }
    int topic = decision == null ? 1 : 0;
    require(batch >= lastBatches[topic], "answers came after one of a later batch");
    lastBatches[topic] = batch;
    if (require(offset < batches[partition].length, "answers are for no record")
        && require(batches[partition][offset] == NO_BATCH, "answers came twice")) {
      batches[partition][offset] = batch;
      outcomes[partition][offset] = decision == null ? REJECTED : outcome(score, decision);
      idHashes[partition][offset] = Long.hashCode(id);
      time(log.logTimeMicros(partition, offset) / 1000, seenMs - startMs);
    }
  }

  private void time(long dueMs, long seenMs) {
    long tookMs = seenMs - dueMs;
    int slot = (int) (dueMs / BATCH_MS);
    (dueMs < warmUpMs ? cold : warm).recordValue(tookMs);
    inTime[slot] += tookMs < LATE_MS ? 1 : 0;
    worstMs[slot] = Math.max(worstMs[slot], tookMs);
  }

  private void writeSlots(Path file) throws IOException {
    try (PrintWriter out = new PrintWriter(Files.newBufferedWriter(file))) {
      for (int slot = 0; slot < inTime.length; slot++) {
        long due = 0;
        for (int p = 0; p < log.partitions(); p++) {
          due += log.firstOffsetAt(p, (slot + 1L) * BATCH_MS) - log.firstOffsetAt(p, (long) slot * BATCH_MS);
        }
        out.println(due + " " + (due - inTime[slot]) + " " + worstMs[slot]);
      }
    }
  }

  private long compare(Weights weights) {
    FraudLoop loop = new FraudLoop(BATCH_MS, weights);
    byte[] bytes = new byte[Txn.BYTES];
    int[] next = new int[batches.length];
    int last = -1;
    for (int batch = lowest(next); batch != NO_BATCH; batch = lowest(next)) {
      require(batch > last, "records are in an earlier batch than the one before them");
      last = batch;
      for (int p = 0; p < next.length; p++) {
        for (; next[p] < batches[p].length && batches[p][next[p]] == batch; next[p]++) {
          log.read(p, next[p], 1, bytes, 0);
          require(isGiven(loop.next(batch, p, next[p], Txn.at(bytes, 0))), "answers differ from the plain loop's");
        }
      }
    }
    for (int[] ofPartition : batches) {
      for (int batch : ofPartition) {
        require(batch != NO_BATCH, "records have no answer");
      }
    }
    return Arrays.stream(next).asLongStream().sum();
  }

  private boolean isGiven(FraudRow right) {
    short given = outcomes[right.partition()][(int) right.offset()];
    return right instanceof FraudRow.Decision decision
        ? given == outcome(decision.score(), decision.decision())
            && idHashes[right.partition()][(int) right.offset()] == Long.hashCode(decision.txnId())
        : given == REJECTED;
  }

  private int lowest(int[] next) {
    int lowest = NO_BATCH;
    for (int p = 0; p < next.length; p++) {
      lowest = Math.min(lowest, next[p] < batches[p].length ? batches[p][next[p]] : NO_BATCH);
    }
    return lowest;
  }

  private static short outcome(int score, String decision) {
    return (short) (4 * score + DECISIONS.indexOf(decision) + 1);
  }

  private boolean require(boolean holds, String otherwise) {
    if (!holds) {
      problems.merge(otherwise, 1L, Long::sum);
    }
    return holds;
  }
}
