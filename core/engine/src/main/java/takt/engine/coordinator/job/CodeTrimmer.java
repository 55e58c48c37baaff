package takt.engine.coordinator.job;

import java.util.Arrays;
import java.util.HashSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import takt.engine.coordinator.LeaderTerm;
import takt.engine.job.Code;
import takt.engine.job.CodeArchive;
import takt.engine.job.JobRecord;
import takt.engine.job.JobSpec;
import takt.engine.job.StoredFile;
import takt.engine.log.Head;
import takt.engine.log.LogReader;
import takt.engine.meta.MetastoreCalls;
import takt.engine.meta.MetastorePaths;
import takt.engine.meta.Scope;
import takt.engine.policy.Intervals;
import takt.engine.protocol.Control;
import takt.engine.protocol.Heartbeat;
import takt.store.BlockRef;
import takt.store.TrimMarks;

/**
 * Lets the workers free the jars, files and archives of revisions that have left a job's record,
 * and that ran no batch whose lineage is kept. What is still on its way into the record is safe,
 * since it is stored under the latest revision or the next.
 */
final class CodeTrimmer {
  private final LeaderTerm term;
  private final Scope scope;
  private final Supplier<JobRecord> record;

  /** The incarnations of the workers that have been sent these marks. */
  private final Set<Long> told = new HashSet<>();

  private @Nullable TrimMarks marks;

  /** No replay needs an earlier revision. */
  private int firstNeeded;

  /** That revision's jar, which an earlier one has stored if it came of an accepted replay. */
  private Optional<BlockRef> firstNeededJar = Optional.empty();

  /** The first batch of the lineage when those two were found. */
  private long neededForBatch = -1;

  private Scope looking;

  CodeTrimmer(LeaderTerm term, Scope scope, Supplier<JobRecord> record) {
    this.term = term;
    this.scope = scope;
    this.record = record;
    looking = scope.child();
    scope.every(Intervals.OLD_CODE_MS, this::look);
  }

  void heard(int seat, Heartbeat heartbeat) {
    JobRecord stored = record.get();
    if (markOf(stored) == 0
        || Arrays.stream(heartbeat.storedJobs()).noneMatch(id -> id == stored.id())) {
      return;
    }
    TrimMarks now = marksOf(stored);
    if (!now.equals(marks)) {
      marks = now;
      told.clear();
    }
    if (told.add(heartbeat.self().incarnation())) {
      term.send(seat, new Control.Trim(term.epoch(), now));
    }
  }

  /** The record is taken first, so it names the code of every batch that the head lacks. */
  private void look() {
    JobRecord job = record.get();
    looking.close();
    if (firstNeeded >= oldestListed(job)) {
      return;
    }
    looking = scope.child();
    new MetastoreCalls(looking)
        .latest(
            MetastorePaths.head(job.id()),
            found -> {
              if (found != null) {
                lookAtLineage(job, Head.FORMAT.decode(found.data()));
              }
            });
  }

  private void lookAtLineage(JobRecord job, Head head) {
    long batch = head.firstLineage();
    if (head.committed() < 0) {
      needs(job, runnable(job).mapToInt(Code::revision).min().orElseThrow(), -1);
    } else if (batch != neededForBatch) {
      LogReader.ofLineage(looking, term.context().blocks(), job.id())
          .read(
              batch,
              result -> {
                if (result instanceof LogReader.Batches batches) {
                  needs(job, batches.manifests().get(0).revision(), batch);
                }
              });
    }
  }

  private void needs(JobRecord job, int revision, long batch) {
    CodeArchive.find(
        looking,
        term.context().blocks(),
        job,
        revision,
        code -> {
          firstNeeded = revision;
          firstNeededJar = code.map(Code::jar);
          neededForBatch = batch;
        });
  }

  private static int oldestListed(JobRecord job) {
    return job.listedCode().get(0).revision();
  }

  /** The revisions that may still run a batch for the first time. */
  private static Stream<Code> runnable(JobRecord job) {
    return Stream.concat(
        job.spec().predecessors().stream().map(JobSpec.Predecessor::code),
        Stream.of(job.spec().code()));
  }

  private int markOf(JobRecord job) {
    return Math.min(firstNeeded, oldestListed(job));
  }

  /** A file can be older than the mark, and so can the jar after an accepted replay. */
  private TrimMarks marksOf(JobRecord job) {
    int mark = markOf(job);
    Stream<BlockRef> jars =
        Stream.concat(
            firstNeededJar.stream(),
            job.listedCode().stream().map(Code::jar).filter(Objects::nonNull));
    return TrimMarks.ofCode(
        job.id(),
        mark,
        Stream.concat(jars, job.parameters().stream().flatMap(StoredFile::blocksOf))
            .map(block -> new TrimMarks.Layer(block.id().batch()))
            .filter(stored -> stored.batch() < mark)
            .distinct()
            .toList());
  }
}
