package takt.engine.coordinator.membership;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.engine.job.Code;
import takt.engine.job.CodeArchive;
import takt.engine.job.JobRecord;
import takt.engine.job.StoredFile;
import takt.engine.log.Checkpoint;
import takt.engine.log.Head;
import takt.engine.log.LogReader;
import takt.engine.log.Manifest;
import takt.engine.log.SegmentRef;
import takt.engine.meta.MetastoreCalls;
import takt.engine.meta.MetastorePaths;
import takt.engine.meta.Scope;
import takt.engine.policy.RetirementTuning;
import takt.store.BlockRef;
import takt.store.Blocks;

/**
 * Confirms that a worker that answers has each block that some jobs need: their code and files, all
 * checkpoints that they keep, their lineage, and the output inside their retention. It follows the
 * records and the commit logs, and infers nothing from what has happened to the workers. It takes
 * one step at a time, and ends without an answer if its scope does.
 */
final class BlockCensus {
  private static final Logger LOG = LoggerFactory.getLogger(BlockCensus.class);

  /**
   * Work that ends by calling {@link #next}.
   *
   * @param what the blocks that it looks for, in words for an operator
   */
  private record Step(JobRecord job, String what, Runnable work) {}

  private final Scope scope;
  private final Blocks blocks;
  private final Consumer<Optional<String>> answer;

  /** A step adds what it leads to at the front, so this holds one page's blocks at most. */
  private final Deque<Step> steps = new ArrayDeque<>();

  /** Lasts as long as the step under way. */
  private Scope step;

  private BlockCensus(Scope scope, Blocks blocks, Consumer<Optional<String>> answer) {
    this.scope = scope;
    this.blocks = blocks;
    this.answer = answer;
    step = scope.child();
  }

  /**
   * @param answer gets the first thing that no worker has shown, or nothing if all is there
   */
  static void take(
      Scope scope, Blocks blocks, List<JobRecord> jobs, Consumer<Optional<String>> answer) {
    BlockCensus census = new BlockCensus(scope, blocks, answer);
    jobs.forEach(job -> census.steps.add(new Step(job, "the log", () -> census.readHead(job))));
    scope.execute(census::next);
  }

  private void next() {
    step.close();
    Step now = steps.poll();
    if (now == null) {
      answer.accept(Optional.empty());
      return;
    }
    step =
        scope.containing(
            defect -> {
              scope.world().metDefect(defect);
              LOG.error("The blocks of job {} cannot be listed", now.job().id(), defect);
              lacks(now.job(), now.what());
            });
    step.after(RetirementTuning.STEP_MS, () -> lacks(now.job(), now.what()));
    step.execute(now.work());
  }

  private void lacks(JobRecord job, String what) {
    step.close();
    answer.accept(Optional.of(what + " of job " + job.spec().name()));
  }

  private void readHead(JobRecord job) {
    new MetastoreCalls(step)
        .latest(
            MetastorePaths.head(job.id()),
            found -> {
              Head head = found == null ? Head.EMPTY : Head.FORMAT.decode(found.data());
              addLineage(job, head.firstLineage(), head.committed(), new HashSet<>());
              List<Checkpoint.Layer> layers = keptLayers(head);
              layers.forEach(layer -> addChunks(job, layer));
              addSearch(
                  job,
                  Stream.of(
                          namedBlocks(job),
                          layers.stream().map(Checkpoint.Layer::index),
                          head.pages().stream().map(SegmentRef::block))
                      .flatMap(some -> some)
                      .toList());
              next();
            });
  }

  private static List<Checkpoint.Layer> keptLayers(Head head) {
    return Stream.concat(
            Stream.of(head.checkpoint(), head.older(), head.released()), head.anchors().stream())
        .flatMap(kept -> kept.layers().stream())
        .distinct()
        .toList();
  }

  private static Stream<BlockRef> namedBlocks(JobRecord job) {
    return Stream.concat(
        Stream.concat(job.listedCode().stream(), Stream.ofNullable(job.displaced()))
            .flatMap(code -> code.jarBlocks().stream()),
        Stream.concat(
            job.parameters().stream().flatMap(StoredFile::blocksOf),
            Stream.concat(job.earlierValues().stream(), Stream.ofNullable(job.archive()))));
  }

  private void addChunks(JobRecord job, Checkpoint.Layer layer) {
    Consumer<Checkpoint.Index> search =
        index -> {
          addSearch(job, index.chunks());
          next();
        };
    Runnable fetch =
        () ->
            new LogReader(step, blocks, job.id())
                .fetch(layer.index(), Checkpoint.Index.FORMAT, search);
    steps.addFirst(new Step(job, describe(layer.index()), fetch));
  }

  /**
   * Reading a page shows that it is there.
   *
   * @param revisions those whose code is already looked for
   */
  private void addLineage(JobRecord job, long first, long last, Set<Integer> revisions) {
    if (first > last) {
      return;
    }
    Consumer<LogReader.Result> follow =
        result -> {
          if (result instanceof LogReader.Batches page) {
            List<Manifest> manifests = page.manifests();
            addLineage(job, manifests.get(manifests.size() - 1).lastBatch() + 1, last, revisions);
            manifests.stream()
                .map(Manifest::revision)
                .filter(revisions::add)
                .forEach(revision -> addCode(job, revision));
            addSearch(
                job,
                manifests.stream()
                    .filter(manifest -> manifest.lastBatch() >= page.head().firstKept())
                    .flatMap(manifest -> manifest.blocks().stream())
                    .toList());
          } else if (result instanceof LogReader.Trimmed trimmed) {
            addLineage(job, trimmed.head().firstLineage(), last, revisions);
          } else if (result instanceof LogReader.NotYet) {
            addLineage(job, first, last, revisions);
          }
          next();
        };
    Runnable read = () -> LogReader.ofLineage(step, blocks, job.id()).read(first, follow);
    steps.addFirst(new Step(job, "the lineage of batch " + first, read));
  }

  /** A replay needs it, even if only an archive still names it. */
  private void addCode(JobRecord job, int revision) {
    Consumer<Optional<Code>> search =
        code -> {
          addSearch(job, code.map(Code::jarBlocks).orElse(List.of()));
          next();
        };
    Runnable find = () -> CodeArchive.find(step, blocks, job, revision, search);
    steps.addFirst(new Step(job, "the code of revision " + revision, find));
  }

  private void addSearch(JobRecord job, List<BlockRef> refs) {
    Consumer<List<BlockRef>> judge =
        lacking -> {
          if (lacking.isEmpty()) {
            next();
          } else {
            lacks(job, describe(lacking.get(0)));
          }
        };
    for (int from = 0; from < refs.size(); from += RetirementTuning.BLOCKS_AT_ONCE) {
      List<BlockRef> some =
          refs.subList(from, Math.min(refs.size(), from + RetirementTuning.BLOCKS_AT_ONCE));
      steps.addFirst(
          new Step(job, describe(some.get(0)), () -> blocks.search(some, step.guarded(judge))));
    }
  }

  private static String describe(BlockRef block) {
    return "a block of the " + block.id().kind().name().toLowerCase(Locale.ROOT);
  }
}
