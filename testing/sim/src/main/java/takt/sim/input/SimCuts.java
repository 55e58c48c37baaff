package takt.sim.input;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import takt.api.connector.InputLostException;
import takt.api.connector.Position;
import takt.api.connector.RestorableCuts;

/** A log of cuts that the {@link SimLog}s of several clusters share. */
public final class SimCuts implements RestorableCuts {
  /** The bits of a mark from here on have the batch after its cut. */
  static final int BATCH_SHIFT = 40;

  private final List<OwnershipRecord> ownershipRecords = new ArrayList<>();

  /**
   * By job, how far the cuts were decided when an ownership record first named it as an original
   * job.
   */
  private final Map<Long, Long> fencedAtMs = new HashMap<>();

  private Consumer<OwnershipRecord> beforeFiling = ownershipRecord -> {};
  private long decidedMs;
  private long latestOwnershipRecordMs;
  private boolean isDeleted;
  private boolean acceptsOtherAnswers;

  /** Has a job decide the cuts up to this time, or follow those that are decided. */
  public void cut(long job, long closeMs) throws InputLostException {
    if (closeMs > fencedAtMs.getOrDefault(job, Long.MAX_VALUE)) {
      throw new InputLostException("another job has taken over the cuts");
    }
    decidedMs = Math.max(decidedMs, closeMs);
  }

  @Override
  public void file(OwnershipRecord ownershipRecord, long timeMs) {
    requireTopic();
    beforeFiling.accept(ownershipRecord);
    ownershipRecords.add(ownershipRecord);
    latestOwnershipRecordMs = Math.max(latestOwnershipRecordMs, timeMs);
    ownershipRecord.originalJobs().forEach(job -> fencedAtMs.putIfAbsent(job, decidedMs));
  }

  @Override
  public Tail readFrom(long timeMs) {
    requireTopic();
    return new Tail(
        timeMs > latestOwnershipRecordMs ? List.of() : List.copyOf(ownershipRecords), decidedMs);
  }

  @Override
  public long batchNeededFor(Position end) {
    return end.mark() >>> BATCH_SHIFT;
  }

  @Override
  public boolean acceptsOtherAnswers() {
    return acceptsOtherAnswers;
  }

  /** As when the topic is deleted. No job makes it again unasked. */
  public void delete() {
    loseOwnershipRecords();
    isDeleted = true;
  }

  private void requireTopic() {
    if (isDeleted) {
      throw new IllegalStateException("the job's cuts are lost");
    }
  }

  /** As when they have expired. */
  public void loseOwnershipRecords() {
    ownershipRecords.clear();
    fencedAtMs.clear();
  }

  public void acceptOtherAnswers() {
    acceptsOtherAnswers = true;
  }

  /**
   * Has a step run before each ownership record is stored. If it throws, the ownership record is
   * not.
   */
  public void beforeFiling(Consumer<OwnershipRecord> step) {
    beforeFiling = step;
  }
}
