package takt.tools.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import takt.client.Batch;
import takt.client.JobReader;
import takt.client.Reading;
import takt.client.TaktClient;
import takt.client.TaktException;
import takt.platform.Daemons;
import takt.reference.FraudLoop;
import takt.reference.FraudRow;
import takt.reference.Log;
import takt.reference.Txn;
import takt.reference.Weights;
import takt.runtime.RowReader;
import takt.tools.bench.Recording.Seen;

/**
 * Reads a fraud job's output again from its start, with a new client. Every row must be the plain
 * loop's, exactly once, and every batch must be as the following reader saw it.
 */
public final class Reread {
  private final Log log;
  private final FraudLoop loop;
  private final JobReader reader;
  private final RowReader decisions;
  private final RowReader rejects;
  private final AtomicLong batchesRead = new AtomicLong();
  private final List<String> problems = new ArrayList<>();
  private long rows;

  /** How many rows were right, and the first thing that was wrong in each other batch. */
  public record Result(long rows, List<String> problems) {
    public static final Result NONE = new Result(0, List.of());
  }

  private Reread(Recording recording, JobReader reader) {
    this.reader = reader;
    log = recording.workload().referenceLog(Long.MAX_VALUE);
    loop = new FraudLoop(log.intervalMs(), Weights.DEFAULT);
    decisions = new RowReader(reader.output("decisions"));
    rejects = new RowReader(reader.output("rejects"));
  }

  public static Result of(BenchCluster benchCluster, String job, Recording recording) {
    benchCluster.tell("reading all output again, and checking every row");
    try (TaktClient client = new TaktClient(benchCluster.client().access());
        JobReader reader = client.read(job, Reading.from(0).noticing(benchCluster::tell))) {
      Reread reread = new Reread(recording, reader);
      Thread checker = Daemons.start("reread", () -> reread.check(recording.batches()));
      // A reader waits for a missing block forever, so another thread has to give up.
      while (checker.isAlive()) {
        long before = reread.batchesRead.get();
        BenchCluster.await(
            "the rows of batch " + before,
            () -> !checker.isAlive() || reread.batchesRead.get() > before);
      }
      return new Result(reread.rows, reread.problems);
    } catch (TaktException e) {
      return new Result(0, List.of("reading again: " + e.getMessage()));
    }
  }

  private void check(List<Seen> followed) {
    try {
      for (Seen seen : followed) {
        Batch batch = reader.next();
        if (batch == null) {
          problems.add("batch " + seen.batch() + " was seen, and is gone");
          return;
        }
        if (!Seen.of(batch, batch.digest(), seen.seenAtMicros(), seen.commitSeenAtMicros())
            .equals(seen)) {
          problems.add("a batch was " + seen + ", and now is " + batch.toCsv());
        }
        checkRows(batch.number());
        batchesRead.incrementAndGet();
      }
    } catch (RuntimeException | OutOfMemoryError e) {
      problems.add("reading again failed: " + e);
    }
  }

  private void checkRows(long batch) {
    Set<FraudRow> expected = new HashSet<>();
    long records = loop.runBatch(log, batch, expected::add).records();
    for (byte[] piece = reader.nextRows(); piece != null; piece = reader.nextRows()) {
      for (RowReader row : List.of(decisions.open(piece), rejects.open(piece))) {
        while (row.next()) {
          if (!(row.equals(decisions) ? takeDecision(expected) : takeReject(expected))) {
            problems.add("batch " + batch + " has a wrong or repeated row: " + row.values());
            return;
          }
        }
      }
    }
    if (expected.isEmpty()) {
      rows += records;
    } else {
      problems.add("batch " + batch + " lacks rows, such as " + expected.iterator().next());
    }
  }

  private boolean takeDecision(Set<FraudRow> expected) {
    RowReader row = decisions;
    FraudRow.Decision found =
        new FraudRow.Decision(
            row.getLong(0),
            Math.toIntExact(row.getLong(1)),
            row.getLong(2),
            row.getLong(3),
            Math.toIntExact(row.getLong(4)));
    return found.decision().equals(row.getText(5)) && expected.remove(found);
  }

  private boolean takeReject(Set<FraudRow> expected) {
    RowReader row = rejects;
    FraudRow.Reject found =
        new FraudRow.Reject(row.getLong(0), Math.toIntExact(row.getLong(1)), row.getLong(2));
    if (!expected.remove(found) || row.getText(3).isEmpty()) {
      return false;
    }
    byte[] record = new byte[Txn.BYTES];
    log.read(found.partition(), found.offset(), 1, record, 0);
    String shown = row.getText(4);
    return shown.equals(Base64.getEncoder().encodeToString(record))
        || Arrays.equals(shown.getBytes(UTF_8), record);
  }
}
