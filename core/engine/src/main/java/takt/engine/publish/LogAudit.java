package takt.engine.publish;

import java.util.BitSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import takt.api.connector.AuditedLogs;
import takt.api.connector.LogException;
import takt.api.connector.Logs;
import takt.base.Message;
import takt.base.Messenger.Route;
import takt.engine.job.JobRecord;
import takt.engine.job.SinkRoute;
import takt.engine.meta.Scope;
import takt.engine.policy.PublishTuning;
import takt.engine.worker.host.LogFollowers.Host;

/**
 * A publisher's part in the last check of a job that is about to stop or finish. The stored
 * progress says only what the logs once had. A log passes if a look from now on finds all of that,
 * and it has no gap. Used on the loop.
 */
public final class LogAudit {
  /** The leader repeats it until all logs have passed. Each attempt ends at most once. */
  @Message(tag = 785)
  public record Ask(long job, long sink, long attempt) {}

  /** Those of a publisher's logs that have passed so far. */
  @Message(tag = 786)
  public record Passed(Ask asked, BitSet logs) {}

  private final Scope scope;
  private final Host host;
  private final JobRecord job;
  private final SinkRoute route;
  private final String topic;
  private final Consumer<LogException> lost;
  private long attempt = -1;
  private long firstAskedAtMs;
  private long asks;

  /** What the logs must have; null until that is read. */
  private AppendProgress.@Nullable Mark mark;

  LogAudit(Scope scope, Host host, JobRecord job, SinkRoute route, Consumer<LogException> lost) {
    this.scope = scope;
    this.host = host;
    this.job = job;
    this.route = route;
    this.lost = lost;
    topic = route.about("audit");
  }

  void answer(Route to, Ask ask, Logs logs, LogAppender appender) {
    if (ask.attempt() > attempt) {
      begin(ask.attempt());
    }
    if (mark == null) {
      return;
    }
    BitSet passed = appender.holdingSince(firstAskedAtMs, mark);
    LogException refusal = logs instanceof AuditedLogs audited ? keepSound(audited, passed) : null;
    long thisAsk = ++asks;
    if (refusal == null) {
      close();
    } else if (refusal.kind() == LogException.Kind.LOST) {
      lost.accept(refusal);
    } else {
      host.reasons()
          .waitsFor(job.id(), topic, route.about("" + refusal.getMessage()), refusal.remedy());
      // Nobody says so if the stop is called off.
      scope.after(
          2 * PublishTuning.LONGEST_AUDIT_PAUSE_MS,
          () -> {
            if (asks == thisAsk) {
              close();
            }
          });
    }
    host.messenger().send(to, new Passed(ask, passed));
  }

  /** Takes back what it has said that the job waits for. */
  void close() {
    host.reasons().clear(job.id(), topic);
  }

  private void begin(long ending) {
    attempt = ending;
    firstAskedAtMs = scope.millis();
    mark = null;
    new ProgressStore(scope, job, route)
        .read(
            stored -> {
              if (stored != null && attempt == ending) {
                mark = stored.mark();
              }
            });
  }

  /** Removes the other logs, and returns why the first of them is not sound. */
  private static @Nullable LogException keepSound(AuditedLogs logs, BitSet passed) {
    LogException first = null;
    for (int log : passed.stream().toArray()) {
      try {
        logs.requireSound(log);
      } catch (LogException e) {
        passed.clear(log);
        first = first == null ? e : first;
      }
    }
    return first;
  }
}
