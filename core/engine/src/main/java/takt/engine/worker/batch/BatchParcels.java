package takt.engine.worker.batch;

import java.util.ArrayList;
import java.util.List;
import takt.engine.log.Digests;
import takt.engine.worker.replay.ShuffleBackup;
import takt.runtime.Parcel;
import takt.runtime.StageResult;

/**
 * The parcels and digests of one batch on this worker. What its own key groups made is held apart
 * from what it made as a helper with other workers' hot keys, and only the former is kept for a
 * recovery. The owners of split keys keep nothing of the batch, so every recovery replays them, and
 * that repeats the helpers' work.
 */
public final class BatchParcels {
  /** One stage's results. */
  private static final class Stage {
    final List<Parcel> parcels = new ArrayList<>();
    final List<Parcel> setAside = new ArrayList<>();
    final List<Parcel> handedOut = new ArrayList<>();
    long work;

    void add(StageResult result) {
      parcels.addAll(result.parcels());
      setAside.addAll(result.setAside());
      handedOut.addAll(result.handedOut());
      work += result.workDigest();
    }
  }

  private final List<Stage> own = new ArrayList<>();
  private final List<Stage> helped = new ArrayList<>();
  private long inputDigest;

  public BatchParcels(int stages) {
    for (int stage = 0; stage < stages; stage++) {
      own.add(new Stage());
      helped.add(new Stage());
    }
  }

  public void add(int stage, boolean secondRound, StageResult result) {
    (secondRound ? helped : own).get(stage).add(result);
    inputDigest += result.inputDigest();
  }

  public Digests digests() {
    return ownDigests().plus(new Digests(0, work(helped)));
  }

  boolean canBeKept() {
    return own.stream().allMatch(stage -> stage.handedOut.isEmpty());
  }

  ShuffleBackup.Batch toKeep() {
    return new ShuffleBackup.Batch(
        own.stream().map(stage -> stage.parcels).toList(),
        own.stream().map(stage -> stage.setAside).toList(),
        ownDigests());
  }

  private Digests ownDigests() {
    return new Digests(inputDigest, work(own));
  }

  private static long[] work(List<Stage> stages) {
    return stages.stream().mapToLong(stage -> stage.work).toArray();
  }
}
