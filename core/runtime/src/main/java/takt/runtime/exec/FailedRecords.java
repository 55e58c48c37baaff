package takt.runtime.exec;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.Supplier;
import takt.api.connector.Semantics;
import takt.api.migrations.Rule;
import takt.runtime.BatchHeldException;
import takt.runtime.Errors;
import takt.runtime.Skip;
import takt.runtime.codec.Hashes;
import takt.runtime.exec.RejectRule.Verdict;
import takt.runtime.input.InputSchema;
import takt.runtime.input.PartitionSet;
import takt.runtime.rows.Output;
import takt.runtime.rows.RowEncoder;

/**
 * Deals with the records on which one {@link Stage}'s code throws, by the {@link RejectRule}. Each
 * is tried again, is rejected, or holds the batch.
 */
final class FailedRecords {
  /**
   * How often a record is tried again, without a pause, before it holds its batch. Otherwise a call
   * that fails now and then would hold every large batch, at another record each time.
   */
  private static final int QUICK_RETRIES = 6;

  /** What a throw has led to, unless it has ended the batch. */
  enum Outcome {
    TRY_AGAIN,
    REJECTED,
    /** Rejected, and counted in the balances. */
    STRUCK
  }

  /**
   * Carries what a part's throw has led to past its record's loop, which must not judge it again.
   */
  static final class Judged extends RuntimeException {
    private static final long serialVersionUID = 1;
    private final Throwable verdict;

    Judged(Throwable verdict) {
      super(null, null, false, false);
      this.verdict = verdict;
    }
  }

  private final Stage stage;
  private final Frame frame;
  private final Semantics semantics;
  private final RejectRule rule;
  private final List<InputSchema> inputs;
  private final int overlap;
  private final RowEncoder rejectWriter;
  private final Tape rejectTape;
  private long rejects;
  private Errors errors = Errors.NONE;

  FailedRecords(Stage stage, Plan plan) {
    this.stage = stage;
    frame = stage.frame;
    semantics = plan.semantics();
    rule = plan.rule();
    inputs = plan.inputs();
    overlap = plan.overlap();
    rejectWriter = new RowEncoder(plan.rejects(), semantics);
    rejectTape = stage.rowTape(rejectWriter);
  }

  /** Starts a batch. */
  void begin() {
    rejects = 0;
    errors = Errors.NONE;
  }

  long rejects() {
    return rejects;
  }

  Errors errors() {
    return errors;
  }

  /** See {@link Stage#retryOrReject}. */
  boolean retryOrReject(
      Throwable failure, int retries, boolean undecodable, String record, Supplier<Skip> skip) {
    if (failure instanceof Judged judged) {
      UserCode.<RuntimeException>rethrow(judged.verdict);
    }
    return judge(failure, retries, undecodable, record, false, skip, () -> "") == Outcome.TRY_AGAIN;
  }

  /**
   * Does {@link #retryOrReject}, for a record or for a {@linkplain Frame#enterPart part} of one.
   *
   * @param excused whether its cause has counted before, so that it changes no balance if it throws
   * @param skip what gets past it if it holds the batch
   * @param advice comes before the record then, since a long message is cut
   */
  Outcome judge(
      Throwable failure,
      int retries,
      boolean undecodable,
      String record,
      boolean excused,
      Supplier<Skip> skip,
      Supplier<String> advice) {
    if (UserCode.limitMet(failure) != null) {
      throw UserCode.failed(describe(record), failure);
    }
    RecordGate entrance = stage.entrance();
    RecordGate inner = frame.takeBlamed();
    RecordGate gate = inner != null ? inner : entrance;
    String reason = UserCode.reason(failure, undecodable);
    stage.takeBack();
    if (Rule.RESOURCE_FAULTS_FAIL_THE_BATCH.holdsIn(semantics)) {
      ResourceFaults.throwFirst();
      if (UserCode.isFatal(failure)) {
        throw UserCode.failed(describe(record), failure);
      }
    }
    Verdict verdict = rule.judge(failure, frame.step().purpose(), undecodable);
    if (retries < QUICK_RETRIES && rule.triesAgain(verdict)) {
      frame.gates.beforeRetry();
      return Outcome.TRY_AGAIN;
    }
    if (verdict == Verdict.UNKNOWN || verdict == Verdict.OUTAGE) {
      String message = describe(advice.get() + record) + " threw " + UserCode.describe(failure);
      throw new UncheckedIOException(
          new BatchHeldException(
              message, failure, frame.batch(), skip.get().text(), verdict == Verdict.OUTAGE));
    }
    boolean isPoison = verdict == Verdict.POISON && !undecodable;
    if (isPoison && excused) {
      frame.gates.beforeRetry();
    } else if (isPoison) {
      String example = describe(record) + " threw " + reason + UserCode.placeOf(failure);
      errors = errors.plus(Errors.ofOne(originHash(record), example));
      if (gate != null) {
        strike(gate);
      }
      if (inner != null && entrance != null && entrance.kind == Errors.Tally.Kind.FIRINGS) {
        strike(entrance);
      }
    }
    rejects++;
    rejectWriter.add(
        frame.originPartition(),
        frame.originOffset(),
        frame.path,
        new Output.Reject(reason, record),
        rejectTape.append());
    return isPoison && !excused ? Outcome.STRUCK : Outcome.REJECTED;
  }

  private void strike(RecordGate gate) {
    gate.strike();
    gate.overlap = frame.partition() < 0 ? overlap : gate.overlap;
  }

  /** The timers and windows of one time differ only in their keys. */
  private long originHash(String record) {
    byte[] key = (frame.partition() < 0 ? record : "").getBytes(UTF_8);
    return Hashes.of(Hashes.step(0, frame.originPartition()) + frame.offset(), key, 0, key.length);
  }

  private String describe(String record) {
    String origin = stage.recordOrigin() + ",";
    if (frame.partition() < 0) {
      origin = stage.firingOrigin() + ",";
    } else if (inputs.size() > 1) {
      String source = inputs.get(PartitionSet.sourceOf(frame.partition(), inputs.size())).name();
      origin +=
          " which is partition %d of source '%s',"
              .formatted(frame.partition() % PartitionSet.STRIDE, source);
    }
    return "Stage %s, on %s %s,".formatted(stage.place(), origin, UserCode.shortened(record));
  }
}
