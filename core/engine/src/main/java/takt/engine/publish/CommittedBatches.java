package takt.engine.publish;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import takt.engine.job.JobRecord;
import takt.engine.job.SinkRoute;
import takt.engine.log.Head;
import takt.engine.log.HeadWatch;
import takt.engine.log.LogReader;
import takt.engine.meta.MetastoreCalls;
import takt.engine.meta.MetastorePaths;
import takt.engine.meta.Scope;
import takt.store.Blocks;

/** Reads a job's commit log as {@link CommittedBatch}s, one read at a time. */
final class CommittedBatches {
  private final BatchPass.Context context;
  private final MetastoreCalls meta;
  private final LogReader log;
  private final JobRecord job;
  private final long firstBatch;
  private final HeadWatch watch;
  private @Nullable Runnable onChange;
  private long changes;
  private boolean hadAll;
  private long mostGiven = Long.MAX_VALUE;
  private long latestAttempt;

  /** The latest attempt that is known to have run with this publisher's rules for the sink. */
  private long sameRulesThrough;

  /**
   * No batch that it gives starts before {@code firstBatch}, even if a run of empty batches does.
   */
  CommittedBatches(BatchPass.Context context, JobRecord job, long firstBatch) {
    this.context = context;
    Scope scope = context.scope();
    Blocks blocks = context.blocks();
    this.job = job;
    this.firstBatch = firstBatch;
    sameRulesThrough = job.fence().attempt();
    meta = new MetastoreCalls(scope);
    log = new LogReader(scope, blocks, job.id());
    watch = new HeadWatch(scope, blocks, job.id(), this::changed);
  }

  /**
   * Waits until a batch is committed, and answers with its output and perhaps later ones. The list
   * is empty if the batch is no longer kept.
   */
  void read(long batch, Consumer<List<CommittedBatch>> answer) {
    if (batch - firstBatch >= mostGiven) {
      return;
    }
    long changesBefore = changes;
    Runnable later =
        () -> {
          if (changes == changesBefore) {
            onChange = () -> read(batch, answer);
          } else {
            read(batch, answer);
          }
        };
    if (!job.mode().iterates()) {
      read(batch, 0, answer, later);
      return;
    }
    meta.recent(
        MetastorePaths.head(job.id()),
        found -> {
          Head head = found == null ? Head.EMPTY : Head.FORMAT.decode(found.data());
          if (head.shownCommitted(job.mode()) < batch) {
            later.run();
          } else if (batch > 0) {
            read(batch, head.firstIteration(), answer, later);
          } else if (head.firstKept() > 0) {
            answer.accept(List.of());
          } else {
            log.readAll(
                head,
                0,
                head.firstIteration(),
                all -> make(head, open -> List.of(CommittedBatch.of(0, 0, all, open)), answer));
          }
        });
  }

  /** From now on, a read of any batch but the first gets no answer. */
  void giveOnlyTheFirst() {
    mostGiven = 1;
  }

  /** The latest that has committed a batch which this has given, or written its head. */
  long latestAttempt() {
    return latestAttempt;
  }

  void close() {
    watch.close();
  }

  private void read(long batch, long zero, Consumer<List<CommittedBatch>> answer, Runnable later) {
    Consumer<LogReader.Result> take =
        result -> {
          hadAll = result instanceof LogReader.NotYet;
          if (result instanceof LogReader.Batches batches) {
            make(
                batches.head(),
                open ->
                    batches.manifests().stream()
                        .limit(mostGiven)
                        .map(
                            m ->
                                CommittedBatch.of(
                                    Math.max(firstBatch, m.batch() - zero),
                                    m.lastBatch() - zero,
                                    List.of(m),
                                    open))
                        .toList(),
                answer);
          } else if (result instanceof LogReader.Trimmed) {
            answer.accept(List.of());
          } else {
            later.run();
          }
        };
    if (hadAll) {
      log.readNext(zero + batch, take);
    } else {
      log.read(zero + batch, take);
    }
  }

  private void make(
      Head head,
      Function<OpenLogs, List<CommittedBatch>> maker,
      Consumer<List<CommittedBatch>> answer) {
    latestAttempt = Math.max(latestAttempt, head.writtenBy().attempt());
    OpenLogs open = context.openLogs();
    open.sender.run(
        context.scope(),
        () -> maker.apply(open),
        made -> {
          made.forEach(batch -> latestAttempt = Math.max(latestAttempt, batch.attempt()));
          unlessOutdated(() -> answer.accept(made));
        },
        context.failed());
  }

  /**
   * A worker that has missed a change of {@link JobRecord#sinkRules} would give rows the wrong
   * logs, and one that has missed a new output would list batches without its rows. It gets no
   * batch from after that, and is replaced.
   */
  private void unlessOutdated(Runnable give) {
    long attempt = latestAttempt;
    if (attempt <= sameRulesThrough) {
      give.run();
      return;
    }
    meta.latest(
        MetastorePaths.job(job.spec().name()),
        found -> {
          JobRecord now = found == null ? null : JobRecord.FORMAT.decode(found.data());
          if (now != null && now.id() == job.id() && hasSameRules(now)) {
            sameRulesThrough = attempt;
            give.run();
          }
        });
  }

  private boolean hasSameRules(JobRecord now) {
    SinkRoute own = context.openLogs().route;
    return now.sinkRules() == job.sinkRules()
        && SinkRoute.of(now).get(own.index()).outputs().size() == own.outputs().size();
  }

  private void changed() {
    changes++;
    Runnable waiting = onChange;
    onChange = null;
    if (waiting != null) {
      waiting.run();
    }
  }
}
