package takt.engine.commit;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongToIntFunction;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Position;
import takt.engine.job.Endpoint;
import takt.engine.job.JobRecord;
import takt.engine.log.Head;
import takt.engine.log.Manifest;
import takt.engine.protocol.AttemptStart;
import takt.engine.protocol.ClusterClock;
import takt.runtime.Advance;
import takt.runtime.Counts;
import takt.runtime.Program;
import takt.runtime.exec.Carries;
import takt.store.BlockRef;

/**
 * Turns the whole cluster's receipts into entries of the log: one for each batch that any worker
 * had a part in, and one for each run of empty batches between those.
 */
final class ManifestMaker {
  private static final byte[] NO_BYTES = {};

  private final ClusterClock clock;
  private final JobRecord job;
  private final Program program;
  private final LongToIntFunction revisionAt;
  private final Consumer<LogWriter.Entry> into;
  private ErrorLedger errors;
  private final Map<Long, Advance> advances = new HashMap<>();

  /** By partition. A receipt has only those that were read in its batch. */
  private final Map<Integer, Position> cuts = new TreeMap<>();

  private byte[] carry;

  /** An attempt's first batch is always run, so it is there before any run of empty ones. */
  private @Nullable Manifest latest;

  private long next;
  private boolean sawLast;

  ManifestMaker(
      ClusterClock clock,
      AttemptStart start,
      Program program,
      LongToIntFunction revisionAt,
      Consumer<LogWriter.Entry> into) {
    this.clock = clock;
    this.program = program;
    this.revisionAt = revisionAt;
    this.into = into;
    job = start.job();
    errors = new ErrorLedger(requireNonNull(start.root()).head(), job.restarts(), revisionAt);

    byte[] stored = start.committed().carry();
    carry = stored != null ? stored : program.firstCarry();
    // One that joins makes no entry until it has followed the log.
    next = start.joins() ? Long.MIN_VALUE : start.committed().batch() + 1;
  }

  /** The first batch that has no entry yet. */
  long next() {
    return next;
  }

  void advanced(long batch, Advance advance) {
    if (batch >= next) {
      advances.put(batch, advance);
    }
  }

  /** Goes on after the log's last manifest, if a partner has come further than this committer. */
  void follow(Manifest last, Head head) {
    if (last.lastBatch() >= next) {
      latest = last;
      next = last.lastBatch() + 1;
      carry = last.carry();
      sawLast = head.ended();
      last.cuts().forEach(cut -> cuts.put(cut.partition(), cut));
      advances.keySet().removeIf(batch -> batch < next);
      errors =
          new ErrorLedger(
              head,
              job.restarts(),
              batch -> batch == head.committed() ? last.revision() : revisionAt.applyAsInt(batch));
    }
  }

  void take(RangeReceipt batchRange) {
    Progress progress = batchRange.progress();
    for (Receipt receipt : batchRange.batches()) {
      passOver(receipt.batch() - 1);
      if (!sawLast && receipt.batch() == next) {
        add(receipt, receipt.batch() >= progress.inputEndsAt());
      }
    }
    passOver(progress.through());
  }

  private void passOver(long last) {
    if (!sawLast && last >= next) {
      Manifest empty = requireNonNull(latest).empty(next, last);
      into.accept(
          new LogWriter.Entry(empty, Counts.NONE, errors.budgets(), false, false, clock.millis()));
      next = last + 1;
    }
  }

  private void add(Receipt receipt, boolean inputEnded) {
    boolean iteration = !program.readsSource(carry);
    boolean beginsPass = iteration && Carries.iteration(carry) % program.slices() == 0;
    Advance advance = advances.remove(next);
    if (advance == null) {
      advance =
          program.feedsBack()
              ? new Advance(carry, NO_BYTES, 0, false)
              : new Advance(program.carryWithoutFeedback(carry), NO_BYTES, 0, inputEnded);
    }
    receipt.cuts().forEach(cut -> cuts.put(cut.partition(), cut));

    // A worker that has no part in this batch may have been the last to begin the one before.
    long cutAtMs = Math.max(receipt.cutAtMs(), latest == null ? 0 : latest.closedAtMs());
    boolean discards = job.spec().sink().equals(Endpoint.DISCARD);
    latest =
        new Manifest(
            next,
            next,
            job.mode().paced() && !iteration ? job.closesAtMs(next) : cutAtMs,
            0,
            errors.admit(receipt, inputEnded, iteration, beginsPass),
            receipt.digest() + advance.outputDigest(),
            bySeat(receipt.blocks()),
            discards ? NO_BYTES : Receipt.join(receipt.rows(), advance.rows()),
            iteration ? List.of() : List.copyOf(cuts.values()),
            advance.carry(),
            receipt.replay(),
            receipt.holdup(),
            revisionAt.applyAsInt(next),
            inputEnded,
            NO_BYTES,
            receipt.splitKeys(),
            0,
            Counts.NONE);
    carry = advance.carry();
    sawLast = advance.last();
    next++;
    into.accept(
        new LogWriter.Entry(
            latest, receipt.counts(), errors.budgets(), iteration, sawLast, clock.millis()));
  }

  /** Shards go by position, so in this order each keeps its workers, and can have them push. */
  private static List<BlockRef> bySeat(List<BlockRef> blocks) {
    return blocks.stream().sorted(Comparator.comparingInt(block -> block.id().index())).toList();
  }
}
