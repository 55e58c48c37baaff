package takt.engine.coordinator.recovery;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import takt.base.Fence;
import takt.base.Roster;
import takt.engine.coordinator.LeaderTerm;
import takt.engine.coordinator.job.RestartRequest;
import takt.engine.coordinator.job.WaitCause;
import takt.engine.job.JobRecord;
import takt.engine.job.Promotion;
import takt.engine.log.Checkpoint;
import takt.engine.log.Head;
import takt.engine.log.SegmentRef;
import takt.engine.meta.Scope;
import takt.engine.policy.Intervals;
import takt.engine.policy.RecoveryTuning;
import takt.engine.protocol.Heartbeat;
import takt.engine.recompute.RecomputeMessages;
import takt.store.BlockId;
import takt.store.BlockRef;
import takt.store.placement.Shelves;

/**
 * Chooses the state from which a job's lost key groups are rebuilt. That is its checkpoint, or if a
 * block of that has no copy in reach, an older checkpoint or the job's start. The log's head is
 * left as it is, and the search for the block goes on, so a wrong verdict costs only time.
 *
 * <p>An attempt replays with one revision of the code, and is sent all its lineage at its start. A
 * fallback that fails for either reason is replaced by a recomputation of the lost checkpoint,
 * which has neither limit. If even the lineage since the last checkpoint is too long, the
 * recomputation goes on to the committed batch.
 *
 * <p>No state from before a promotion is chosen. The one that the shadow gave is recomputed as the
 * shadow's own, which still has its earlier checkpoints and its lineage.
 */
public final class CheckpointFallback {
  static final String TOO_LONG = "the lineage is too long to hand out at once";

  /** The choice for one attempt, until it commits. */
  private static final class Choice {
    final Head head;
    final List<Checkpoint> bases;
    final Checkpoint base;
    final boolean isHopeless;
    final long madeAtMs;
    boolean isConfirmed;
    long lineageSeenAtMs;
    final Set<BlockId> sought = new HashSet<>();
    final List<Checkpoint.Index> indexes = new ArrayList<>();

    Choice(Head head, List<Checkpoint> bases, Optional<Checkpoint> usable, long nowMs) {
      this.head = head;
      this.bases = bases;
      base = usable.orElse(head.checkpoint());
      isHopeless = usable.isEmpty();
      madeAtMs = nowMs;
      lineageSeenAtMs = nowMs;
    }

    boolean fallsBack() {
      return base.batch() != head.checkpoint().batch();
    }
  }

  private final LeaderTerm term;
  private final Scope scope;
  private final long job;
  private final Consumer<RestartRequest> restart;

  /** The blocks that this coordinator looks for, and since when nobody has had each. */
  private final Map<BlockId, Long> missingSinceMs = new LinkedHashMap<>();

  /** A lost block of each layer that has one, by the layer's batch. */
  private final Map<Long, BlockId> lost = new TreeMap<>();

  /** Why the replay after each of some batches has failed. */
  private final Map<Long, String> failures = new TreeMap<>();

  private Scope searches;
  private @Nullable Choice choice;
  private boolean hasChosen;

  /**
   * A checkpoint that a recomputation has made. It is used in the place of the head's, but the head
   * never names it.
   */
  private @Nullable Checkpoint recomputed;

  /** The job's last, if it has had one. */
  private @Nullable Promotion promotion;

  private int recomputerSeat = -1;
  private boolean recomputesCommitted;

  /** Why the workers cannot recompute the checkpoint; empty unless they have said so. */
  private String refusal = "";

  /** The batch of the latest checkpoint that is known to be damaged. */
  private long damagedBatch = Long.MIN_VALUE;

  public CheckpointFallback(
      LeaderTerm term, Scope scope, long job, Consumer<RestartRequest> restart) {
    this.job = job;
    this.term = term;
    this.scope = scope;
    this.restart = restart;
    searches = scope.child();
    scope.every(Intervals.REVIEW_MS, this::review);
  }

  /** The newest state that may be whole. If there is none, the attempt waits for the checkpoint. */
  public Checkpoint choose(JobRecord record, Head head) {
    promotion = record.spec().promotions().stream().reduce((earlier, later) -> later).orElse(null);
    long earliest = record.spec().earliestBaseOf(head.committed() + 1);
    List<Checkpoint> bases =
        head.bases(record.spec().beganEmpty()).stream()
            .filter(base -> base.batch() >= earliest)
            .toList();
    hasChosen = true;

    Optional<Checkpoint> usable =
        bases.stream()
            .filter(base -> flawOf(base).isEmpty())
            .findFirst()
            .or(
                () ->
                    Optional.ofNullable(recomputed)
                        .filter(
                            made ->
                                made.batch() == recomputedBatch(head) || isShadows(made.batch())));
    Choice next = new Choice(head, bases, usable, scope.millis());
    choice = next;
    return next.base;
  }

  /** Hears which chunks the workers are to load. */
  void loads(List<Checkpoint.Index> indexes) {
    if (choice != null) {
      choice.indexes.addAll(indexes);
    }
  }

  /** Whether nothing should be built on a checkpoint. */
  boolean isDamaged(Checkpoint checkpoint) {
    return checkpoint.baseBatch() <= damagedBatch;
  }

  private void noteDamage(long checkpointBatch) {
    damagedBatch = Math.max(damagedBatch, checkpointBatch);
  }

  /**
   * Searches from here for the blocks that a worker misses. Its word alone is not enough, since it
   * may be the one that is cut off.
   */
  public void heard(Heartbeat heartbeat) {
    Heartbeat.Job state = heartbeat.job(job);
    if (state != null && state.committer() != null && state.committer().checkpointLost()) {
      // An earlier leader may have found that out.
      noteDamage(state.committer().checkpointed());
    }
    for (BlockId block : heartbeat.missingBlocks()) {
      if (hasChosen) {
        seek(block);
      } else if (block.kind() == BlockId.Kind.CHECKPOINT && isOwn(block)) {
        hasChosen = true;
        again("an earlier leader's attempt waits for a block of its checkpoint");
      }
    }
  }

  /**
   * Hears that a rebuild has failed. Returns true if it was a fallback, in which case the job does
   * not fail and another base is tried, since input that old may rightly be gone.
   */
  public boolean excuses(String failure) {
    Choice now = choice;
    if (now == null || now.isConfirmed || !now.fallsBack()) {
      return false;
    }
    failures.put(now.base.batch(), failure);
    again("the replay from " + nameOf(now.base) + " failed: " + failure);
    return true;
  }

  /** Hears that no attempt can replay from the chosen state, and so from no earlier one either. */
  void isTooFarBack(String why) {
    Choice now = choice;
    if (now != null) {
      now.bases.stream()
          .filter(base -> base.batch() <= now.base.batch())
          .forEach(base -> failures.put(base.batch(), why));
      again("an attempt cannot replay from " + nameOf(now.base) + ", as " + why);
    }
  }

  /** Hears that no attempt can replay even from the head's checkpoint. */
  void lineageIsTooLong() {
    Choice now = choice;
    if (now != null) {
      recomputesCommitted = true;
      noteDamage(now.head.checkpoint().batch());
      if (!now.isHopeless) {
        isTooFarBack(TOO_LONG);
      }
    }
  }

  /**
   * Whether the state after this batch is the one that a shadow gave, and no replay from it has
   * failed.
   */
  private boolean isShadows(long batch) {
    return promotion != null && promotion.afterBatch() == batch && !failures.containsKey(batch);
  }

  private boolean lacksShadowsState() {
    return lost.keySet().stream().anyMatch(this::isShadows);
  }

  private boolean isOwn(BlockId block) {
    return block.job() == job
        || term.jobs().stream()
            .map(one -> one.record().spec())
            .anyMatch(spec -> spec.id() == job && spec.promotionOf(block.job()).isPresent());
  }

  private long recomputedBatch(Head head) {
    return recomputesCommitted ? head.committed() : head.checkpoint().batch();
  }

  /**
   * Follows the rebuild. It counts as over only at a new commit, since with no batch to replay
   * nothing else shows that the workers have their state.
   */
  public void committerSays(Heartbeat.Commits commits) {
    Choice now = choice;
    if (now != null && commits.committed() > now.head.committed()) {
      rebuildIsOver();
    } else if (now != null) {
      now.isConfirmed = !commits.rebuilding();
    }
  }

  /** Forgets what was lost, since the job has its state again or has ended. */
  public void rebuildIsOver() {
    if (choice != null || !missingSinceMs.isEmpty()) {
      choice = null;
      searches.close();
      searches = scope.child();
      missingSinceMs.clear();
      lost.clear();
      failures.clear();
      recomputed = null;
      recomputesCommitted = false;
      refusal = "";
    }
  }

  /** What the job waits for, if it cannot use its checkpoint. */
  public Optional<WaitCause> cause() {
    Choice now = choice;
    if (now == null || (lost.isEmpty() && !recomputesCommitted)) {
      return Optional.empty();
    }
    if (!now.isHopeless || ((!failures.isEmpty() || lacksShadowsState()) && refusal.isEmpty())) {
      return Optional.of(
          new WaitCause(
              "its state to be made again from %s, since %s"
                  .formatted(
                      now.fallsBack() ? nameOf(now.base) : "its input",
                      flawOf(now.head.checkpoint()).orElse("")),
              "That ends by itself, and sooner if workers that are down come back with their"
                  + " disks."));
    }
    List<String> flaws =
        new ArrayList<>(now.bases.stream().flatMap(b -> flawOf(b).stream()).distinct().toList());
    if (!now.bases.contains(Checkpoint.NONE)) {
      flaws.add("its lineage before batch " + now.head.firstLineage() + " is not kept");
    }
    if (flaws.stream().noneMatch(flaw -> flaw.contains(refusal))) {
      flaws.add("and beside the job, " + refusal);
    }
    return Optional.of(
        new WaitCause(
            "its state, which is lost and cannot be made again: " + String.join("; ", flaws),
            "Bring back workers that are down with their disks, or restore the input. Otherwise"
                + " cancel the job, and submit it anew, or with --from its archive or an export."));
  }

  private Optional<String> flawOf(Checkpoint base) {
    if (base.equals(recomputed)) {
      return Optional.empty();
    }
    return base.layers().stream()
        .flatMap(layer -> Stream.ofNullable(lost.get(layer.index().id().batch())))
        .findFirst()
        .map(CheckpointFallback::describe)
        .or(
            () ->
                Optional.ofNullable(failures.get(base.batch()))
                    .map(why -> "a replay from " + nameOf(base) + " fails (" + why + ")"));
  }

  private static String describe(BlockId block) {
    return "no worker in reach has %s of the checkpoint after batch %d"
        .formatted(
            block.index() < 0 ? "the index" : "key group " + Shelves.groupOf(block.shelf()),
            block.batch());
  }

  private static String nameOf(Checkpoint base) {
    return base.batch() < 0 ? "the job's start" : "the checkpoint after batch " + base.batch();
  }

  private void seek(BlockId id) {
    Choice now = choice;
    if (now == null
        || now.isHopeless
        || id.kind() != BlockId.Kind.CHECKPOINT
        || missingSinceMs.containsKey(id)
        || !now.sought.add(id)) {
      return;
    }
    Stream.concat(
            now.base.layers().stream().map(Checkpoint.Layer::index),
            now.indexes.stream().flatMap(index -> index.chunks().stream()))
        .filter(block -> block.id().equals(id))
        .findFirst()
        .ifPresent(this::fetch);
  }

  private void fetch(BlockRef block) {
    BlockId id = block.id();
    missingSinceMs.put(id, Long.MAX_VALUE);
    searches.fetch(
        term.context().blocks(),
        block,
        bytes -> {
          missingSinceMs.remove(id);
          if (lost.values().remove(id)) {
            again("a copy of the checkpoint after batch " + id.batch() + " is back");
          }
        });
  }

  private void review() {
    Choice now = choice;
    if (now == null) {
      return;
    }
    List<BlockId> missing = term.context().blocks().missing();
    missing.forEach(this::seek);
    long nowMs = scope.millis();
    missingSinceMs.replaceAll(
        (id, sinceMs) -> missing.contains(id) ? Math.min(sinceMs, nowMs) : Long.MAX_VALUE);
    missingSinceMs.forEach(
        (id, sinceMs) -> {
          if (sinceMs <= nowMs - RecoveryTuning.LOST_AFTER_MS) {
            recomputed =
                recomputed != null && id.fence().equals(fenceOf(recomputed)) ? null : recomputed;
            // A promoted shadow's chunks are all in one layer of this job's.
            lost.putIfAbsent(id.job() == job ? id.batch() : now.base.baseBatch(), id);
          }
        });
    reviewLineage(now, missing, nowMs);
    Optional<String> flaw = flawOf(now.base);
    if (now.isHopeless
        && !refusal.isEmpty()
        && nowMs - now.madeAtMs >= RecoveryTuning.FALLBACK_RETRY_MS) {
      failures.clear();
      refusal = "";
      again("the input may be back");
    } else if (now.isHopeless && promotion != null && lacksShadowsState()) {
      askForState(promotion.shadowId(), promotion.afterBatch());
    } else if (now.isHopeless && !failures.isEmpty()) {
      askForState(job, recomputedBatch(now.head));
    } else if (!now.isHopeless && flaw.isPresent()) {
      noteDamage(now.head.checkpoint().batch());
      again(flaw.get());
    }
  }

  private static Fence fenceOf(Checkpoint full) {
    return full.layers().get(0).index().id().fence();
  }

  /**
   * Asks a worker to recompute a checkpoint. It keeps to the same one while that is up, since
   * another would begin anew.
   */
  private void askForState(long of, long batch) {
    RecomputeMessages.StateIs answer = term.takeStateAnswer(of);
    if (answer != null && answer.batch() == batch) {
      refusal = answer.refusal().isEmpty() ? refusal : answer.refusal();
      recomputed = answer.made();
      if (recomputed != null) {
        again("the checkpoint after batch " + batch + " has been made again");
        return;
      }
    }
    int[] up = term.roster().seats(standing -> standing == Roster.Standing.UP);
    if (up.length > 0) {
      recomputerSeat =
          Arrays.binarySearch(up, recomputerSeat) >= 0
              ? recomputerSeat
              : up[Math.floorMod(job, up.length)];
      term.send(recomputerSeat, new RecomputeMessages.StateAsked(of, batch));
    }
  }

  /**
   * Gives a fallback up if a page of its lineage stays missing. It would otherwise seem to be under
   * way for ever.
   */
  private void reviewLineage(Choice now, List<BlockId> missing, long nowMs) {
    Optional<SegmentRef> gone =
        now.head.pages().stream()
            .filter(page -> page.lastBatch() >= now.base.batch())
            .filter(page -> missing.contains(page.block().id()))
            .findFirst();
    if (gone.isEmpty() || now.isConfirmed || !now.fallsBack()) {
      now.lineageSeenAtMs = nowMs;
    } else if (nowMs - now.lineageSeenAtMs >= RecoveryTuning.LOST_AFTER_MS) {
      failures.put(
          now.base.batch(),
          "no worker in reach has the lineage of batches %d to %d"
              .formatted(gone.get().firstBatch(), gone.get().lastBatch()));
    }
  }

  private void again(String why) {
    choice = null;
    restart.accept(new RestartRequest(why));
  }
}
