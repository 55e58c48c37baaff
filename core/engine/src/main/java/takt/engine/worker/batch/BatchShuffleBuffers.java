package takt.engine.worker.batch;

import java.util.ArrayList;
import java.util.List;
import takt.engine.log.Digests;
import takt.engine.log.SplitKeys;
import takt.engine.worker.replay.ShuffleBackup;
import takt.runtime.ShuffleBuffer;
import takt.runtime.StageResult;

/**
 * The shuffle buffers and digests of one batch on this worker. What its own key groups made is held
 * apart from what it made as a helper with other workers' hot keys, and only the former is kept for
 * a recovery. Unless the batch is {@linkplain SplitKeys replayed by sums}, the owners of split keys
 * keep nothing of it, so every recovery replays them, and that repeats the helpers' work.
 */
public final class BatchShuffleBuffers {
  /** One stage's results. */
  private static final class Stage {
    final List<ShuffleBuffer> shuffleBuffers = new ArrayList<>();
    final List<ShuffleBuffer> setAside = new ArrayList<>();
    final List<ShuffleBuffer> handedOut = new ArrayList<>();
    long work;

    void add(StageResult result) {
      shuffleBuffers.addAll(result.shuffleBuffers());
      setAside.addAll(result.setAside());
      handedOut.addAll(result.handedOut());
      work += result.workDigest();
    }
  }

  private final List<Stage> own = new ArrayList<>();
  private final List<Stage> helped = new ArrayList<>();
  private final boolean isBySums;
  private long inputDigest;
  private long splitDigest;

  public BatchShuffleBuffers(int stages, boolean isBySums) {
    this.isBySums = isBySums;
    for (int stage = 0; stage < stages; stage++) {
      own.add(new Stage());
      helped.add(new Stage());
    }
  }

  public void add(int stage, boolean secondRound, StageResult result) {
    (secondRound ? helped : own).get(stage).add(result);
    inputDigest += result.inputDigest();
    splitDigest += result.splitDigest();
  }

  public Digests digests() {
    return new Digests(inputDigest, work(own)).plus(new Digests(0, work(helped)));
  }

  /** Its share in what a rebuild must reproduce. */
  public Digests rebuiltDigests() {
    return isBySums ? keptDigests() : digests();
  }

  /** Its share in the manifest's split keys, given those that it owns. */
  long[] splitKeys(long[] owned) {
    return isBySums
        ? SplitKeys.bySums(owned, helped.get(helped.size() - 1).work - splitDigest)
        : owned;
  }

  boolean canBeKept() {
    return isBySums || own.stream().allMatch(stage -> stage.handedOut.isEmpty());
  }

  ShuffleBackup.Batch toKeep() {
    return new ShuffleBackup.Batch(
        own.stream().map(stage -> stage.shuffleBuffers).toList(),
        isBySums ? List.of() : own.stream().map(stage -> stage.setAside).toList(),
        keptDigests());
  }

  private Digests keptDigests() {
    long[] work = work(own);
    work[work.length - 1] += isBySums ? splitDigest : 0;
    return new Digests(inputDigest, work);
  }

  private static long[] work(List<Stage> stages) {
    return stages.stream().mapToLong(stage -> stage.work).toArray();
  }
}
