package takt.engine.recompute;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.base.Roster;
import takt.engine.log.Checkpoint;
import takt.engine.log.Head;
import takt.engine.log.LayerChecks;
import takt.engine.meta.MetastoreCalls;
import takt.engine.meta.MetastorePaths;
import takt.engine.meta.Scope;
import takt.engine.policy.RecomputeTuning;
import takt.store.BlockRef;
import takt.store.Blocks;
import takt.store.placement.BlockPlacement;
import takt.store.placement.Shelves;

/**
 * Restores a fallback where nothing else would: for a job that does not run, and for any job's
 * anchors. After a loss that may have taken all copies of a block, each worker checks the
 * checkpoints of the jobs whose recomputations it leads. If a job has lost a layer, each of its
 * other layers is {@linkplain BlockRef#mirror copied to the other side}, and so outlasts the next
 * such loss. The same is done where an earlier release has left a job, or the state that it has
 * imported, on one side only.
 *
 * <p>No worker knows how far another has come. So after any change of the roster, each checks those
 * of its jobs that it has not itself found safe since the last such loss.
 */
final class SideMirrors {
  private static final Logger LOG = LoggerFactory.getLogger(SideMirrors.class);

  private final RecomputeContext context;
  private final Scope scope;
  private final Blocks blocks;
  private final Deque<Long> jobs = new ArrayDeque<>();

  /** The jobs that this worker has found or made safe since the last loss. */
  private final Set<Long> safe = new HashSet<>();

  /** The roster just after the last loss. */
  private Roster doubted = Roster.EMPTY;

  /** The roster at the last pass, or none if the next pass is due whatever has changed. */
  private Roster passed = Roster.EMPTY;

  /** Lasts as long as the work on one job. */
  private Scope turn;

  private boolean busy;

  SideMirrors(RecomputeContext context, Scope scope) {
    this.context = context;
    this.scope = scope;
    blocks = context.blocks();
    turn = scope.child();
  }

  void start() {
    scope.every(RecomputeTuning.MIRROR_LOOK_MS, this::look);
  }

  private void look() {
    Roster now = context.roster().get();
    if (busy || context.seat() < 0 || now.equals(passed)) {
      return;
    }
    if (mayHaveLostBlocks(now)) {
      doubted = now;
      safe.clear();
    }
    busy = true;
    passed = now;
    scope.after(RecomputeTuning.MIRROR_AFTER_MS, this::pass);
  }

  private boolean mayHaveLostBlocks(Roster now) {
    int seats = Math.min(doubted.members().size(), now.members().size());
    return seats == 0
        || IntStream.range(0, seats).filter(s -> !doubted.member(s).equals(now.member(s))).count()
            >= now.copies();
  }

  private void pass() {
    new MetastoreCalls(scope)
        .list(
            MetastorePaths.LOGS,
            ids -> {
              BlockPlacement placement = new BlockPlacement(context.roster().get());
              int seat = context.seat();
              ids.stream()
                  .map(Long::valueOf)
                  .filter(id -> placement.recomputer(id) == seat && !safe.contains(id))
                  .forEach(jobs::add);
              nextJob();
            });
  }

  private void nextJob() {
    turn.close();
    Long job = jobs.poll();
    if (job == null) {
      busy = false;
      return;
    }
    safe.add(job);
    turn =
        scope.containing(
            defect -> {
              scope.world().metDefect(defect);
              LOG.error("The checkpoints of job {} cannot be checked", job, defect);
              nextJob();
            });
    new MetastoreCalls(turn)
        .recent(
            MetastorePaths.head(job),
            found -> {
              Head head = found == null ? Head.EMPTY : Head.FORMAT.decode(found.data());
              List<Checkpoint.Layer> layers =
                  head.bases(false).stream()
                      .filter(base -> base.rosterVersion() <= doubted.version())
                      .flatMap(base -> base.layers().stream())
                      .distinct()
                      .toList();
              List<Checkpoint.Layer> imported =
                  head.bases(false).stream()
                      .filter(base -> base.revision() == Checkpoint.IMPORTED)
                      .flatMap(base -> base.layers().stream())
                      .toList();
              new Mending(job, layers, imported, head.isOnOneSide()).checkNext();
            });
  }

  /** One job's turn. It handles one layer, and one chunk, at a time. */
  private final class Mending {
    private final long job;
    private final Deque<Checkpoint.Layer> unchecked;

    /** No earlier state can stand in for these, so they are always wanted on both sides. */
    private final List<Checkpoint.Layer> imported;

    /** A layer's chunks on each side are judged apart, since a loss takes only one side's. */
    private final Deque<List<BlockRef>> unjudged = new ArrayDeque<>();

    private final List<List<BlockRef>> whole = new ArrayList<>();
    private final Deque<List<BlockRef>> wanted = new ArrayDeque<>();
    private boolean lacksFallback;

    Mending(
        long job,
        List<Checkpoint.Layer> layers,
        List<Checkpoint.Layer> imported,
        boolean isOnOneSide) {
      this.job = job;
      this.imported = imported;
      lacksFallback = isOnOneSide;
      unchecked = new ArrayDeque<>(layers);
    }

    void checkNext() {
      if (!unjudged.isEmpty()) {
        judge(unjudged.remove());
        return;
      }
      Checkpoint.Layer layer = unchecked.poll();
      if (layer != null) {
        LayerChecks.chunksOf(
            turn, blocks, layer, found -> found.ifPresentOrElse(this::split, this::lacksLayer));
        return;
      }
      if (lacksFallback) {
        LOG.info("Job {} lacks a checkpoint, so its others are copied to both sides", job);
      }
      whole.stream()
          .filter(chunks -> lacksFallback || isImported(chunks.get(0)))
          .forEach(chunks -> wanted.add(mirrors(chunks)));
      storeNext();
    }

    private boolean isImported(BlockRef chunk) {
      return chunk.id().job() != job
          || imported.stream().anyMatch(layer -> layer.batch() == chunk.id().batch());
    }

    private void split(List<BlockRef> chunks) {
      chunks.stream()
          .collect(Collectors.partitioningBy(chunk -> Shelves.side(chunk.id().shelf()) == 0))
          .values()
          .stream()
          .filter(side -> !side.isEmpty())
          .forEach(unjudged::add);
      checkNext();
    }

    private void judge(List<BlockRef> chunks) {
      check(
          chunks,
          isWhole -> {
            if (isWhole) {
              whole.add(chunks);
              checkNext();
              return;
            }
            lacksFallback = true;
            check(
                mirrors(chunks),
                isMirrored -> {
                  if (isMirrored) {
                    wanted.add(chunks);
                    checkNext();
                  } else {
                    lacksLayer();
                  }
                });
          });
    }

    /** Its holders may only be down, and it needs a mirror too if they come back. */
    private void lacksLayer() {
      lacksFallback = true;
      safe.remove(job);
      checkNext();
    }

    private void storeNext() {
      List<BlockRef> chunks = wanted.poll();
      if (chunks == null) {
        nextJob();
      } else {
        check(chunks, isWhole -> copy(chunks, isWhole ? chunks.size() : 0));
      }
    }

    /**
     * A copy that takes too long was trimmed, or met another loss. A later pass finds out which.
     */
    private void copy(List<BlockRef> chunks, int index) {
      if (index == chunks.size()) {
        storeNext();
        return;
      }
      BlockRef target = chunks.get(index);
      Scope copying = turn.child();
      Blocks.Request[] put = {Blocks.Request.NONE};
      copying.after(
          RecomputeTuning.MIRROR_CHUNK_MS,
          () -> {
            copying.close();
            put[0].cancel();
            passed = Roster.EMPTY;
            safe.remove(job);
            storeNext();
          });
      Runnable copied =
          () -> {
            copying.close();
            copy(chunks, index + 1);
          };
      copying.fetch(
          blocks,
          target.mirror(),
          bytes ->
              put[0] = blocks.put(target.id(), bytes.retain(), ref -> {}, copying.guard(copied)));
    }

    private void check(List<BlockRef> chunks, Consumer<Boolean> isWhole) {
      blocks.check(chunks, turn::isOpen, turn.guarded(isWhole));
    }

    private static List<BlockRef> mirrors(List<BlockRef> chunks) {
      return chunks.stream().map(BlockRef::mirror).toList();
    }
  }
}
