package takt.engine.recompute;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import takt.engine.job.Findings;
import takt.engine.job.JobRecord;
import takt.engine.job.Parameter;
import takt.engine.log.Checkpoint;
import takt.engine.log.Head;
import takt.engine.log.LogReader;
import takt.engine.log.Manifest;
import takt.engine.meta.MetastoreCalls;
import takt.engine.meta.MetastorePaths;
import takt.engine.meta.Scope;
import takt.engine.policy.RecomputeTuning;
import takt.engine.policy.WarmUpTuning;
import takt.engine.recompute.RecomputeMessages.Outcome;
import takt.engine.recompute.RecomputeMessages.Round;
import takt.engine.recompute.RecomputeMessages.Trouble;
import takt.engine.recompute.TrialMessages.Counts;
import takt.engine.recompute.TrialMessages.Pass;
import takt.runtime.Skip;

/**
 * Leads a dry run of all stages with other code or values, on true input and true state. A {@link
 * Recomputation} makes the state before some recent batches. Its team then runs those twice, as
 * they were and as they would have been, and stores nothing.
 */
final class TrialRun implements Recomputation.Sequel {
  private final RecomputeContext context;
  private final RecomputeParts parts;
  private final TrialMessages.Asked asked;
  private final JobRecord job;
  private final Scope scope;
  private final Consumer<Findings> done;
  private List<Manifest> batches = List.of();
  private @Nullable Recomputation recomputation;
  private @Nullable Consumer<Round> team;
  private @Nullable Counts first;
  private long beganAtMs;
  private int tries;

  TrialRun(
      RecomputeContext context,
      RecomputeParts parts,
      TrialMessages.Asked asked,
      Consumer<Findings> done) {
    this.context = context;
    this.parts = parts;
    this.asked = asked;
    this.done = done;
    job = asked.job();
    scope =
        new Scope(context.world())
            .containing(
                defect -> end(Findings.none(RecomputeThread.broken(context, defect).why())));
    new MetastoreCalls(scope)
        .latest(
            MetastorePaths.head(job.id()),
            found -> {
              Head head = found == null ? Head.EMPTY : Head.FORMAT.decode(found.data());
              if (head.checkpoint().wholeBytes() > asked.mostBytes()) {
                end(Findings.none("the job's state is large"));
              } else {
                lookBack(head, head.bases(job.spec().beganEmpty()), List.of());
              }
            });
  }

  void heard(RecomputeMessages.Answer answer) {
    if (recomputation != null) {
      recomputation.heard(answer);
    }
  }

  void close() {
    scope.close();
    if (recomputation != null) {
      recomputation.close();
    }
  }

  @Override
  public void begin(Consumer<Round> ofTeam) {
    team = ofTeam;
    first = null;
    tries++;
    beganAtMs = scope.millis();
    lead(true);
  }

  @Override
  public void roundEnded(Outcome outcome) {
    Counts counts = requireNonNull(outcome.counts());
    Counts before = first;
    if (before != null) {
      end(findings(before, counts));
      return;
    }
    first = counts;
    lead(false);
    long limitMs =
        WarmUpTuning.TRIAL_HANG_MS + WarmUpTuning.TRIAL_SLOWDOWN * (scope.millis() - beganAtMs);
    int its = tries;
    scope.after(
        limitMs,
        () -> {
          if (tries == its && first != null) {
            end(
                Findings.failed(
                    "it has not ended %d batches after %d s"
                        .formatted(batches.size(), limitMs / 1000)));
          }
        });
  }

  @Override
  public void troubled(Trouble trouble, boolean isFinal) {
    first = null;
    if (trouble.isOfVariant()) {
      end(Findings.failed(trouble.why()));
    } else if (isFinal) {
      end(Findings.none(trouble.why()));
    }
  }

  /**
   * Finds batches with some input, and with the job's present code and values. Those just after a
   * checkpoint need no replay.
   *
   * @param later the manifests after the checkpoint that was looked at last
   */
  private void lookBack(Head head, List<Checkpoint> bases, List<Manifest> later) {
    long earliest =
        job.parameters().stream()
            .filter(value -> !Skip.isParameter(value.name()))
            .mapToLong(Parameter::fromBatch)
            .reduce(job.spec().firstBatchOfCode(), Math::max);
    long last = later.isEmpty() ? head.committed() : later.get(0).batch() - 1;
    if (bases.isEmpty()
        || last < earliest
        || recordsOf(later) >= WarmUpTuning.TRIAL_WANTED_RECORDS) {
      makeState(head, later);
      return;
    }
    long from = Math.max(earliest, bases.get(0).batch() + 1);
    List<Checkpoint> older = bases.subList(1, bases.size());
    if (from > last) {
      lookBack(head, older, later);
      return;
    }
    LogReader.ofLineage(scope, context.blocks(), job.id())
        .readAll(
            head,
            from,
            last,
            some -> {
              List<Manifest> all = new ArrayList<>(some);
              all.addAll(later);
              lookBack(head, older, all);
            });
  }

  private void makeState(Head head, List<Manifest> recent) {
    List<Manifest> taken = new ArrayList<>();
    for (Manifest manifest : recent) {
      boolean hasRoom =
          taken.size() < RecomputeTuning.ROUND_BATCHES
              && recordsOf(taken) < WarmUpTuning.TRIAL_MAX_RECORDS;
      if (hasRoom
          && !manifest.isSkipped()
          && manifest.revision() == job.spec().code().revision()
          && (manifest.totals().records() > 0 || !taken.isEmpty())) {
        taken.add(manifest);
      }
    }
    batches = taken;
    if (taken.isEmpty()) {
      end(Findings.none("the job has had no input lately with its present code and values"));
    } else {
      recomputation = new Recomputation(context, parts, job, head, taken.get(0).batch(), this);
    }
  }

  private static long recordsOf(List<Manifest> manifests) {
    return manifests.stream().mapToLong(manifest -> manifest.totals().records()).sum();
  }

  private void lead(boolean isFirst) {
    requireNonNull(team)
        .accept(new Round(-1, batches, false, null, new Pass(asked.variant(), isFirst)));
  }

  private Findings findings(Counts before, Counts after) {
    boolean throwsMore = after.errors().records() > before.errors().records();
    double rejectedShare = (double) before.rejects() / Math.max(1, before.records());
    return new Findings(
        "",
        throwsMore
            ? TrialVerdict.of(after.errors(), after.records(), rejectedShare).orElse("")
            : "",
        batches.get(0).batch(),
        batches.get(batches.size() - 1).batch(),
        before.records(),
        before.rows(),
        Math.max(after.missing(), after.added()),
        after.rejects() - before.rejects());
  }

  private void end(Findings findings) {
    if (scope.isOpen()) {
      close();
      done.accept(findings);
    }
  }
}
