package takt.engine.commit;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import takt.base.Metastore;
import takt.base.Metastore.Change;
import takt.engine.job.JobRecord;
import takt.engine.log.Head;
import takt.engine.log.LayerChecks;
import takt.engine.log.LogReader;
import takt.engine.log.LogSegment;
import takt.engine.log.Manifest;
import takt.engine.log.Published;
import takt.engine.log.Retention;
import takt.engine.log.SegmentRef;
import takt.engine.meta.MetastoreCalls;
import takt.engine.meta.MetastorePaths;
import takt.engine.meta.Scope;
import takt.engine.policy.CommitTuning;
import takt.engine.protocol.ClusterClock;
import takt.store.BlockId;
import takt.store.BlockRef;

/**
 * Keeps a job's share of the metastore small. It moves the log's tail into a block, called a page;
 * folds many old pages into one that lists them; and removes what has outlived its retention. It
 * does one of these at a time, and has the tail packed if it grows long meanwhile.
 */
final class LogSealer {
  private final Scope scope;
  private final ClusterClock clock;
  private final JobRecord job;
  private final LogWriter log;
  private final CommitterBlocks blocks;
  private final boolean paused;
  private final List<Manifest> unsealed = new ArrayList<>();
  private final LayerChecks checks;
  private final TailPacker packer;
  private boolean busy = true;
  private boolean knowsTail;

  /**
   * @param paused whether the job waits for room, so that this only frees, and stores nothing
   */
  LogSealer(
      Scope scope,
      ClusterClock clock,
      JobRecord job,
      LogWriter log,
      CommitterBlocks blocks,
      LogReader reader,
      boolean paused) {
    this.paused = paused;
    this.scope = scope;
    this.clock = clock;
    this.job = job;
    this.log = log;
    this.blocks = blocks;
    checks = new LayerChecks(scope, blocks.puts().blocks(), () -> {});
    packer = new TailPacker(job.id(), log, () -> scope.execute(this::maybeSeal));
    Head head = log.head();
    reader.readAll(
        head,
        head.tail().length > 0 ? head.tail()[0] : head.committed() + 1,
        head.committed(),
        inherited -> {
          unsealed.addAll(0, inherited);
          knowsTail = true;
          rest();
        });
  }

  void written(List<Manifest> manifests) {
    unsealed.addAll(manifests);
    maybeSeal();
  }

  private void rest() {
    busy = false;
    // Later, so that the manifests of the write that has just ended are in hand.
    scope.execute(this::maybeSeal);
  }

  private void maybeSeal() {
    long[] tail = log.head().tail();
    long tailBytes = log.head().tailBytes();
    long sealBytes = Math.min(CommitTuning.SEAL_BYTES, log.mostTailBytes() / 2);
    if (paused
        || !knowsTail
        || packer.maybePack(unsealed)
        || busy
        || (tail.length < CommitTuning.SEAL_ENTRIES && tailBytes < sealBytes)) {
      return;
    }
    busy = true;
    List<Manifest> sealed = List.copyOf(unsealed);
    unsealed.clear();
    requireWholeTail(sealed);
    Manifest last = sealed.get(sealed.size() - 1);
    List<Change> deletions =
        Arrays.stream(tail)
            .<Change>mapToObj(first -> new Metastore.Delete(MetastorePaths.tail(job.id(), first)))
            .toList();
    store(
        new LogSegment(sealed, List.of()),
        tail[0],
        0,
        block -> {
          SegmentRef page =
              new SegmentRef(tail[0], last.lastBatch(), 0, last.committedAtMs(), block);
          UnaryOperator<Head> change =
              head ->
                  head.withLog(
                      splice(head.pages(), head.pages().size(), 0, page),
                      Arrays.copyOfRange(head.tail(), tail.length, head.tail().length),
                      head.tailBytes() - tailBytes);
          log.edit(new LogWriter.Edit(change, deletions, () -> expire(List.of())));
        });
  }

  /** Once a page is in the log, a manifest that it lacks or has twice cannot be put right. */
  private void requireWholeTail(List<Manifest> manifests) {
    long next = log.head().tail()[0];
    for (Manifest manifest : manifests) {
      next = manifest.batch() == next ? manifest.lastBatch() + 1 : Long.MIN_VALUE;
    }
    if (next != log.head().committed() + 1) {
      throw new IllegalStateException("the manifests to seal are not those of the log's tail");
    }
  }

  /**
   * Applies the retention between two seals. A job that is paused for lack of disk space has none,
   * so its tail expires too.
   */
  void maybeExpire() {
    List<Manifest> tail = paused ? List.copyOf(unsealed) : List.of();
    Head now = log.head();
    // Most looks find nothing, and need not ask the metastore about the sinks.
    if (!busy && !nextTrim(Long.MAX_VALUE, tail).apply(now).hasUpkeepOf(now)) {
      busy = true;
      expire(tail);
    }
  }

  private Retention.Trim nextTrim(long published, List<Manifest> tail) {
    long beforeMs = clock.expiredBefore(job.spec().settings().retainMs());
    checks.keepTo(log.head());
    return new Retention(job.mode(), beforeMs, clock.latestStampMs(), published)
        .next(log.head(), tail, checks);
  }

  private void expire(List<Manifest> tail) {
    Published.read(
        new MetastoreCalls(scope),
        job.spec(),
        published -> {
          Head now = log.head();
          Retention.Trim trim = nextTrim(published, tail);
          Head less = trim.apply(now);
          if (less.hasUpkeepOf(now)) {
            fold(0);
            return;
          }
          unsealed.removeIf(manifest -> manifest.lastBatch() < less.firstLineage());
          log.edit(
              new LogWriter.Edit(
                  trim::apply, Retention.deletions(job.id(), now, less), () -> fold(0)));
        });
  }

  private void fold(int level) {
    List<SegmentRef> pages = log.head().pages();
    List<SegmentRef> alike = pages.stream().filter(page -> page.level() == level).toList();
    if (paused || alike.size() < CommitTuning.FOLD_AT) {
      rest();
      return;
    }
    List<SegmentRef> folded = alike.subList(0, CommitTuning.FOLD);
    SegmentRef first = folded.get(0);
    SegmentRef last = folded.get(CommitTuning.FOLD - 1);
    store(
        new LogSegment(List.of(), folded),
        first.firstBatch(),
        level + 1,
        block -> {
          SegmentRef page =
              new SegmentRef(
                  first.firstBatch(), last.lastBatch(), level + 1, last.committedAtMs(), block);
          editPages(
              current -> splice(current, current.indexOf(first), CommitTuning.FOLD, page),
              () -> fold(level + 1));
        });
  }

  private void editPages(UnaryOperator<List<SegmentRef>> change, Runnable done) {
    log.edit(
        new LogWriter.Edit(
            head -> head.withLog(change.apply(head.pages()), head.tail(), head.tailBytes()),
            List.of(),
            done));
  }

  private void store(LogSegment segment, long firstBatch, int level, Consumer<BlockRef> copied) {
    blocks.put(
        BlockId.Kind.LINEAGE, firstBatch, level, () -> LogSegment.FORMAT.encode(segment), copied);
  }

  private static List<SegmentRef> splice(
      List<SegmentRef> pages, int at, int removed, SegmentRef added) {
    List<SegmentRef> result = new ArrayList<>(pages);
    result.subList(at, at + removed).clear();
    result.add(at, added);
    return result;
  }
}
