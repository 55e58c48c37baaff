package takt.engine.worker.batch;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import takt.engine.reread.Rereads;
import takt.engine.worker.host.SourceAccess;

/**
 * Watches whether one attempt's reads of the source make progress, and tells the worker's {@link
 * SourceAccess}.
 */
public final class ReadWatch {
  private static final String OPENING = "the source to open";

  private static final String FAILED = "the source, which failed with: ";

  private final AttemptContext context;
  private final BatchSchedule schedule;

  /** The inputs of the lanes that have partitions. */
  private final List<LaneInput> laneInputs;

  private long readThrough;
  private boolean replayWaits;

  ReadWatch(AttemptContext context, BatchSchedule schedule) {
    this.context = context;
    this.schedule = schedule;
    laneInputs = Arrays.stream(context.laneInputs).filter(LaneInput::hasPartitions).toList();
    readThrough = context.start.committed().batch();
  }

  /** Whether the attempt has partitions here, and still runs. */
  public boolean isActive() {
    return !laneInputs.isEmpty() && context.scope.isOpen() && !context.start.ended();
  }

  /** Call only while {@link #isActive}. */
  public void review(SourceAccess access) {
    noteProgress(access);
    access.owes(owedForReadBatches());
    if (reviewReplay(access)) {
      return;
    }
    LaneInput unready =
        laneInputs.stream()
            .filter(laneInput -> laneInput.unreadyBatch() >= 0)
            .min(Comparator.comparingLong(LaneInput::unreadyBatch))
            .orElse(null);
    if (unready == null) {
      laneInputs.stream()
          .filter(LaneInput::isOpening)
          .findFirst()
          .ifPresentOrElse(
              laneInput -> access.isStuck(nextRead(laneInput), OPENING), () -> allOpen(access));
      return;
    }
    long batch = unready.unreadyBatch();
    String why = unready.waitingFor();
    String what = why.isEmpty() ? "the source to give batch " + batch : why;
    if (unready.isPatient()) {
      access.isPatient(what);
    } else if (context.job.mode().paced() || !why.isEmpty()) {
      access.isStuck(
          new SourceAccess.Read(context.job.originMs(), batch, unready.positions()), what);
    } else {
      access.isIdle(what);
    }
  }

  /** Reports a failure of the source that ends the attempt, but may be temporary. */
  public void failed(SourceAccess access, String message) {
    if (isActive()) {
      noteProgress(access);
      access.isStuck(nextRead(slowest()), FAILED + message);
    }
  }

  /**
   * Returns whether a replay waits for the source. That counts against this worker only once the
   * wait has cost more than the replay would lose by beginning anew without it.
   */
  private boolean reviewReplay(SourceAccess access) {
    LaneInput waiting = null;
    Rereads.Timeout oldest = null;
    for (LaneInput laneInput : laneInputs) {
      Rereads.Timeout its = laneInput.timeout();
      if (its != null && (oldest == null || its.patientUntilMs() < oldest.patientUntilMs())) {
        waiting = laneInput;
        oldest = its;
      }
    }
    if (waiting == null || oldest == null) {
      if (replayWaits) {
        replayWaits = false;
        access.works();
      }
      return false;
    }
    replayWaits = true;
    String what = FAILED + oldest.cause().getMessage();
    if (context.scope.millis() > oldest.patientUntilMs()) {
      access.isStuck(nextRead(waiting), what);
    } else {
      access.isPatient(what);
    }
    return true;
  }

  /**
   * Notes that all readers are open. An attempt that runs no batch reads nothing, so {@link
   * SourceAccess} must then test the source by itself.
   */
  private void allOpen(SourceAccess access) {
    access.passed(OPENING);
    if (context.start.runsNoBatch()) {
      access.isUnused();
    }
  }

  /** A reader may give batches whose cuts it has yet to store. Their commit then waits for it. */
  private String owedForReadBatches() {
    if (laneInputs.stream().anyMatch(laneInput -> laneInput.unreadyBatch() >= 0)) {
      return "";
    }
    return laneInputs.stream()
        .map(LaneInput::waitingFor)
        .filter(what -> !what.isEmpty())
        .findFirst()
        .orElse("");
  }

  private void noteProgress(SourceAccess access) {
    if (schedule.readThrough() > readThrough) {
      readThrough = schedule.readThrough();
      access.works();
    }
  }

  private LaneInput slowest() {
    return laneInputs.stream().min(Comparator.comparingLong(LaneInput::lastBatch)).orElseThrow();
  }

  private SourceAccess.Read nextRead(LaneInput laneInput) {
    return new SourceAccess.Read(
        context.job.originMs(), laneInput.lastBatch() + 1, laneInput.positions());
  }
}
