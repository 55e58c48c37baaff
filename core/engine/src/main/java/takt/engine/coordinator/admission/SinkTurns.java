package takt.engine.coordinator.admission;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.stream.Stream;
import takt.api.migrations.Rule;
import takt.base.ClusterId;
import takt.engine.coordinator.ClusterView;
import takt.engine.coordinator.LeaderTerm;
import takt.engine.job.JobRecord;
import takt.engine.job.JobSpec;
import takt.engine.job.JobState;
import takt.engine.job.SinkTopics;
import takt.engine.job.SinkTopics.Namesake;
import takt.engine.job.SinkTopics.Neighbour;
import takt.engine.job.SinkTopics.Newcomer;
import takt.engine.log.Head;
import takt.engine.log.LogReader;
import takt.engine.meta.Countdown;
import takt.engine.meta.MetastoreCalls;
import takt.engine.meta.MetastorePaths;
import takt.engine.meta.Scope;
import takt.engine.policy.Intervals;

/**
 * Lets jobs fill one topic only in turn, unless they share it on purpose. It checks each request by
 * which a job begins to fill a topic. Jobs that descend from one job are left to the sink's claims.
 * Used on the loop.
 */
public final class SinkTurns {
  private record Rival(String job, long firstId, Namesake name) {}

  private final LeaderTerm term;
  private final SinkTopics topics;
  private final ClusterId here;
  private final Consumer<IllegalArgumentException> refused;

  /** Those that have turned out to be on other brokers. */
  private final Set<Rival> elsewhere = new HashSet<>();

  public SinkTurns(LeaderTerm term, Consumer<IllegalArgumentException> refused) {
    this.term = term;
    this.refused = refused;
    topics = term.context().loader().sinkTopics();
    here = term.context().identity().id();
  }

  /** When it calls back, no other job fills the topics. */
  void beforeSubmit(Newcomer job, Runnable passed) {
    JobSpec spec = job.spec();
    if (!topics.areAmong(spec.sink())) {
      passed.run();
      return;
    }
    Consumer<Runnable> alone = then -> requireAlone(spec, (other, name) -> name.weShare(), then);
    Consumer<List<Neighbour>> takeTurn =
        neighbours ->
            UserCodeCall.run(
                term,
                () -> {
                  topics.takeTurn(here, job, neighbours);
                  return true;
                },
                () -> null,
                taken -> alone.accept(passed),
                refused);
    alone.accept(() -> readNeighbours(spec, job.from() != null, takeTurn));
  }

  /** Two jobs of an earlier release may have shared a topic without saying so, and go on. */
  public void beforeResume(JobRecord job, CompletableFuture<?> done, Runnable resume) {
    if (fills(job) || !topics.areAmong(job.spec().sink())) {
      resume.run();
      return;
    }
    BiPredicate<JobRecord, Namesake> isAllowed =
        (other, name) -> name.weShare() || name.theyShare() || (isEarlier(job) && isEarlier(other));
    Runnable admit =
        () -> {
          // It counts as running while its record is being stored.
          JobRecord running = job.withState(JobState.RUNNING, "");
          term.admitted().put(job.id(), running);
          var unused =
              done.whenComplete(
                  (result, failure) ->
                      term.scope().execute(() -> term.admitted().remove(job.id(), running)));
          resume.run();
        };
    Consumer<Runnable> alone = then -> requireAlone(job.spec(), isAllowed, then);
    Consumer<List<Neighbour>> checkPlace =
        others -> readEnd(job, own -> requireOwnPlace(own, others, () -> alone.accept(admit)));
    alone.accept(() -> readNeighbours(job.spec(), true, checkPlace));
  }

  /**
   * Silent brokers hold the resume up only if the cluster has another job with such a topic.
   * Otherwise the job fails before its first row if it turns out to have lost its place.
   */
  private void requireOwnPlace(Neighbour own, List<Neighbour> others, Runnable passed) {
    Scope asking = term.scope().child();
    Consumer<Runnable> end =
        answer -> {
          if (asking.isOpen()) {
            asking.close();
            answer.run();
          }
        };
    if (others.isEmpty()) {
      asking.after(Intervals.SINK_REVIEW_MS, () -> end.accept(passed));
    }
    UserCodeCall.run(
        term,
        () -> {
          try {
            topics.requireOwnPlace(here, own, others);
          } catch (IOException e) {
            if (!others.isEmpty()) {
              throw new IllegalArgumentException(
                  "the sink's brokers do not tell whether job '%s' has taken this job's place (%s); try again once they answer"
                      .formatted(others.get(0).job().spec().name(), e.getMessage()),
                  e);
            }
          }
          return true;
        },
        () -> null,
        checked -> end.accept(passed),
        refusal -> end.accept(() -> refused.accept(refusal)));
  }

  /**
   * Opens what a job has left held, as its unpublished rows are given up. Silent brokers delay the
   * deletion only a little.
   */
  public void beforeDrop(JobRecord job, Runnable delete) {
    boolean isCutShort = job.state() == JobState.CANCELLED || job.state() == JobState.FAILED;
    if (!isCutShort || !topics.areAmong(job.spec().sink())) {
      delete.run();
      return;
    }
    Scope asking = term.scope().child();
    Runnable end =
        asking.guard(
            () -> {
              asking.close();
              delete.run();
            });
    asking.after(Intervals.SINK_REVIEW_MS, end);
    UserCodeCall.run(
        term,
        () -> {
          topics.release(job.spec());
          return true;
        },
        () -> null,
        released -> end.run(),
        failure -> {
          String event =
              "its sink may still hold rows back, which 'takt release' opens: "
                  + failure.getMessage();
          term.context().events().add(ClusterView.Kind.JOB, job.spec().name(), event);
          end.run();
        });
  }

  /** Checks the topics of the outputs that an upgrade adds. */
  void beforeUpgrade(JobSpec old, JobSpec next, Runnable passed) {
    if (old.sink().equals(next.sink())) {
      passed.run();
      return;
    }
    requireAlone(
        next,
        (other, name) ->
            name.weShare()
                || topics.namesakes(old.sink(), other.spec().sink()).stream()
                    .anyMatch(had -> had.topic().equals(name.topic())),
        passed);
  }

  private static boolean fills(JobRecord job) {
    return job.state().isActive() || job.state() == JobState.IMPORTING;
  }

  private static boolean isEarlier(JobRecord job) {
    return !Rule.SINK_TOPICS_ARE_EXCLUSIVE.holdsIn(job.listedCode().get(0).semantics());
  }

  private Stream<JobRecord> othersThan(JobSpec spec) {
    return Stream.concat(
            term.jobs().stream().map(job -> job.record()), term.admitted().values().stream())
        .filter(other -> other.spec().firstId() != spec.firstId());
  }

  /** Looks again after each question to the brokers, since a job may have begun meanwhile. */
  private void requireAlone(
      JobSpec spec, BiPredicate<JobRecord, Namesake> isAllowed, Runnable passed) {
    Rival rival =
        othersThan(spec)
            .filter(SinkTurns::fills)
            .flatMap(
                other ->
                    topics.namesakes(spec.sink(), other.spec().sink()).stream()
                        .filter(name -> !isAllowed.test(other, name))
                        .map(name -> new Rival(other.spec().name(), other.spec().firstId(), name)))
            .filter(one -> !elsewhere.contains(one))
            .findFirst()
            .orElse(null);
    if (rival == null) {
      passed.run();
      return;
    }
    UserCodeCall.run(
        term,
        () -> requireElsewhere(rival),
        () -> null,
        cleared -> {
          elsewhere.add(cleared);
          requireAlone(spec, isAllowed, passed);
        },
        refused);
  }

  /** Blocks. */
  private Rival requireElsewhere(Rival rival) {
    String topic = rival.name().topic();
    String finding;
    try {
      if (!topics.isOneTopic(rival.name(), rival.firstId())) {
        return rival;
      }
      finding = "the running job '%s' fills topic '%s'".formatted(rival.job(), topic);
    } catch (IOException e) {
      finding =
          "the running job '%s' fills a topic '%s', and the brokers do not tell whether it is this one (%s)"
              .formatted(rival.job(), topic, e.getMessage());
    }
    throw new IllegalArgumentException(
        finding
            + ". It would get the rows of both jobs. Stop or cancel that job first, or use another topic."
            + " To share it, add "
            + SinkTopics.SHARED
            + " to the sink's address, which for a job that exists takes 'takt reconnect'");
  }

  private void readNeighbours(JobSpec spec, boolean withEnds, Consumer<List<Neighbour>> answer) {
    List<JobRecord> jobs =
        othersThan(spec)
            .filter(other -> !topics.namesakes(spec.sink(), other.spec().sink()).isEmpty())
            .toList();
    List<Neighbour> all = new ArrayList<>();
    Runnable one = Countdown.of(jobs.size(), () -> answer.accept(all));
    for (JobRecord job : jobs) {
      Consumer<Neighbour> add =
          neighbour -> {
            all.add(neighbour);
            one.run();
          };
      if (withEnds && !fills(job)) {
        readEnd(job, add);
      } else {
        add.accept(new Neighbour(job, 0, null));
      }
    }
  }

  private void readEnd(JobRecord job, Consumer<Neighbour> answer) {
    new MetastoreCalls(term.scope())
        .latest(
            MetastorePaths.head(job.id()),
            stored -> {
              Head head = stored == null ? Head.EMPTY : Head.FORMAT.decode(stored.data());
              long next = head.shownCommitted(job.mode()) + 1;
              if (next <= 0) {
                answer.accept(new Neighbour(job, 0, null));
                return;
              }
              LogReader.ofLineage(term.scope(), term.context().blocks(), job.id())
                  .readLatest(
                      head.committed(),
                      read ->
                          answer.accept(
                              new Neighbour(
                                  job,
                                  next,
                                  read instanceof LogReader.Batches last
                                      ? last.manifests().get(0).cuts()
                                      : null)));
            });
  }
}
