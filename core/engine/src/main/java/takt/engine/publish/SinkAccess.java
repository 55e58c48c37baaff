package takt.engine.publish;

import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import takt.api.connector.LogException;
import takt.base.Added;
import takt.base.Message;
import takt.base.Messenger.Route;
import takt.base.Strand;
import takt.engine.job.JobRecord;
import takt.engine.job.SinkRoute;
import takt.engine.meta.MetastoreCalls;
import takt.engine.meta.Scope;
import takt.engine.policy.Intervals;
import takt.engine.policy.PublishTuning;
import takt.engine.worker.host.LogFollowers.Host;

/**
 * Reports why a sink makes no progress, and finds out whether only this worker is cut off from it.
 * That is so if another worker has reached the sink meanwhile, and this one does not in a try that
 * it begins afterwards. The coordinator then goes on without this one, until it reaches the sink
 * again.
 */
final class SinkAccess {
  /**
   * Asks a worker whether it reaches a job's sink. The answer is the same, with {@code reached} and
   * the time that its try took.
   */
  @Message(tag = 201)
  record Question(long sink, long outage, boolean reached, int shard, @Added(3) long tookMs) {}

  private final Scope scope;
  private final Host host;
  private final JobRecord job;
  private final SinkRoute route;
  private final ShardReach.Probe sink;
  private final String topic;
  private final String metastoreTopic;
  private Strand strand;

  /** Counts the outages, so that a late answer is not taken for the current one. */
  private long outage;

  /** The one that stands still, if the sink has shards. */
  private int shard;

  private boolean unreachable;
  private boolean alone;
  private boolean probing;

  /** This worker's own tries that are under way. Each has a thread, since it may hang for good. */
  private int ownTries;

  /** Before this, no further one begins beside them. */
  private long patientUntilMs;

  /** When such a try, which follows another's yes, first succeeded in this outage. */
  private OptionalLong reachedAtMs = OptionalLong.empty();

  private boolean awaitsMetastore;
  private String what = "";
  private String remedy = "";

  /** Calls the sink on the strand. */
  SinkAccess(
      Scope scope,
      Host host,
      JobRecord job,
      SinkRoute route,
      ShardReach.Probe sink,
      Strand strand) {
    this.scope = scope;
    this.host = host;
    this.job = job;
    this.route = route;
    this.sink = sink;
    topic = route.about("sink");
    metastoreTopic = route.about("metastore for publishing");
    this.strand = strand;
  }

  /**
   * While the sink is out of reach, asks another of the attempt's workers now and then whether it
   * reaches it.
   */
  void askAmong(Scope attempt, List<String> workers) {
    List<String> others =
        workers.stream().filter(each -> !each.equals(host.messenger().address())).toList();
    attempt.every(
        PublishTuning.REACH_ASK_MS,
        () -> {
          if (unreachable && !alone && !others.isEmpty()) {
            String witness = others.get(scope.world().random().nextInt(others.size()));
            host.messenger()
                .send(witness, new Question(route.idOf(job.id()), outage, false, shard, 0));
          }
        });
  }

  /**
   * Reports it if this worker cannot reach the metastore. A publisher that hears of no commits
   * holds up the others, so it must be replaced too.
   */
  void checkMetastore() {
    if (awaitsMetastore) {
      return;
    }
    awaitsMetastore = true;
    host.reasons()
        .cannotReach(
            job.id(),
            metastoreTopic,
            "the metastore, to learn what to publish",
            "Check that this worker reaches it.");
    new MetastoreCalls(scope)
        .recent(
            route.publishedPath(job.id()),
            found -> {
              awaitsMetastore = false;
              host.reasons().clear(job.id(), metastoreTopic);
            });
  }

  void failed(Throwable cause) {
    if (cause instanceof LogException known) {
      waitsFor(
          String.valueOf(known.getMessage()),
          known.remedy(),
          known.kind() == LogException.Kind.UNREACHABLE);
    } else {
      waitsFor(
          "the sink, which fails with " + cause,
          "Publishing goes on by itself once that is mended.",
          false);
    }
  }

  void waitsFor(String nextWhat, String nextRemedy, boolean outOfReach) {
    what = route.about(nextWhat);
    remedy = nextRemedy;
    unreachable |= outOfReach;
    report();
  }

  /** Goes on with another strand, since a call hangs on the last. */
  void moveTo(Strand next) {
    strand = next;
    probing = false;
  }

  /** Replaces the words of the reported wait, if there is one. */
  void restate(String nextWhat, String nextRemedy) {
    if (!what.isEmpty()) {
      waitsFor(nextWhat, nextRemedy, false);
    }
  }

  void concerns(int stalledShard) {
    shard = stalledShard;
  }

  void recovered() {
    if (!what.isEmpty()) {
      what = "";
      outage++;
      unreachable = false;
      alone = false;
      reachedAtMs = OptionalLong.empty();
      host.reasons().clear(job.id(), topic);
    }
  }

  void heard(Route from, Question question) {
    if (!question.reached()) {
      long askedAtMs = scope.millis();
      probe(
          question.shard(),
          reached -> {
            if (reached) {
              host.messenger()
                  .send(
                      from,
                      new Question(
                          route.idOf(job.id()),
                          question.outage(),
                          true,
                          question.shard(),
                          scope.millis() - askedAtMs));
            }
          });
    } else if (unreachable && question.outage() == outage) {
      confirm(question.tookMs());
    }
  }

  /**
   * The outage may have ended since this worker's last try began, or that try may only be slow, as
   * on a starved machine. So it tries afresh, for longer than the other worker needed.
   */
  private void confirm(long otherTookMs) {
    long during = outage;
    if (reachedAtMs.isPresent()) {
      if (scope.millis() - reachedAtMs.getAsLong() > PublishTuning.REACH_WRITE_MS) {
        isAloneIn(during);
      }
      return;
    }
    scope.after(
        PublishTuning.REACH_CONFIRM_MS + 2 * otherTookMs,
        () -> {
          if (reachedAtMs.isEmpty()) {
            isAloneIn(during);
          }
        });
    tryAfresh(
        reached -> {
          if (!reached) {
            isAloneIn(during);
          } else if (during == outage) {
            reachedAtMs = OptionalLong.of(scope.millis());
          }
        });
  }

  /**
   * Does nothing while an earlier try may only be slow. The wait doubles with each that hangs,
   * which bounds the threads.
   */
  private void tryAfresh(Consumer<Boolean> ended) {
    if (ownTries > 0 && scope.millis() < patientUntilMs) {
      return;
    }
    patientUntilMs = scope.millis() + (PublishTuning.REACH_HANG_MS << ownTries++);
    Strand once = scope.world().strand("reach-" + job.spec().name());
    tryOn(
        once,
        shard,
        reached -> {
          ownTries--;
          ended.accept(reached);
        });
    once.close();
  }

  private void isAloneIn(long during) {
    if (during == outage) {
      alone = true;
      report();
    }
  }

  /**
   * This worker no longer publishes. If it alone was cut off, it goes on saying so until it reaches
   * the sink or the job ends. Calls back once no try uses the sink.
   */
  void leave(Runnable done) {
    if (awaitsMetastore) {
      scope.after(PublishTuning.REACH_ASK_MS, () -> leave(done));
      return;
    }
    if (!alone) {
      recovered();
      if (ownTries > 0) {
        scope.after(Intervals.QUICK_LOOK_MS, () -> leave(done));
      } else {
        done.run();
      }
      return;
    }
    tryAfresh(reached -> alone &= !reached);
    new ProgressStore(scope, job, route)
        .readIfActive(
            record -> {
              alone &= record != null;
              scope.after(PublishTuning.REACH_PROBE_MS, () -> leave(done));
            });
  }

  /** Does nothing while an earlier probe lasts. */
  private void probe(int which, Consumer<Boolean> answer) {
    if (probing) {
      return;
    }
    probing = true;
    tryOn(
        strand,
        which,
        reached -> {
          probing = false;
          answer.accept(reached);
        });
  }

  private void tryOn(Strand on, int which, Consumer<Boolean> ended) {
    OpenLogs.run(
        on,
        scope,
        () -> {
          sink.reach(which);
          return true;
        },
        ended,
        cause -> ended.accept(false));
  }

  private void report() {
    if (alone) {
      host.reasons().cannotReach(job.id(), topic, what, remedy);
    } else {
      host.reasons().waitsFor(job.id(), topic, what, remedy);
    }
  }
}
