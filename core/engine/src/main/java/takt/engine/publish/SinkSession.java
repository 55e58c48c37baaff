package takt.engine.publish;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import takt.base.Strand;
import takt.engine.job.JobRecord;
import takt.engine.meta.Scope;

/**
 * A publisher's use of its sink: the thread for calls that block, and the logs once they are open.
 * They outlast the runs that ask for them, so they are opened only once. Used on the loop.
 */
final class SinkSession {
  private sealed interface State {
    record Unopened() implements State {}

    record Opening() implements State {}

    record Open(OpenLogs logs) implements State {}

    /** Logs that arrive from now on are closed. */
    record Ended() implements State {}

    record Abandoned() implements State {}
  }

  final Strand strand;

  private final Scope scope;
  private final JobRecord job;
  private final PublisherContext publisherContext;
  private State state = new State.Unopened();

  SinkSession(Scope scope, JobRecord job, PublisherContext publisherContext) {
    this.scope = scope;
    this.job = job;
    this.publisherContext = publisherContext;
    strand = scope.world().strand("sink-" + job.spec().name());
  }

  @Nullable OpenLogs logs() {
    return state instanceof State.Open open ? open.logs() : null;
  }

  boolean isOpening() {
    return state instanceof State.Opening;
  }

  /** Calls neither back if the session ends first. */
  void open(AppendProgress stored, Consumer<OpenLogs> opened, Consumer<Throwable> failed) {
    state = new State.Opening();
    OpenLogs.run(
        strand,
        scope,
        () -> OpenLogs.Opened.of(publisherContext.sink(), stored.plan(), job.spec().archiving()),
        logs -> {
          if (isOpening()) {
            int count = stored.tips().size();
            OpenLogs made = new OpenLogs(scope.world(), job, publisherContext, logs, count);
            state = new State.Open(made);
            opened.accept(made);
          } else if (state instanceof State.Ended) {
            strand.execute(logs::close);
          }
        },
        cause -> {
          if (isOpening()) {
            state = new State.Unopened();
            failed.accept(cause);
          }
        });
  }

  /** See {@link CallWatch#look}. */
  String lastingCall(CallWatch watch) {
    OpenLogs open = logs();
    List<Strand> strands = new ArrayList<>(open == null ? List.of() : open.strands());
    strands.add(strand);
    return watch.look(strands, open == null ? List.of() : open.awaited());
  }

  /** Ends it without waiting for a call that may never return. */
  void abandon() {
    if (state instanceof State.Open open) {
      open.logs().abandon(scope.world());
    }
    state = new State.Abandoned();
    strand.close();
  }

  /** Calls back once the logs are closed. The strand stays open. */
  void close(Runnable done) {
    State last = state;
    state = new State.Ended();
    if (last instanceof State.Open open) {
      open.logs().close(() -> scope.execute(done));
    } else if (last instanceof State.Opening) {
      // Logs that are being opened reach the loop first, and are closed before the strand is.
      strand.execute(() -> scope.execute(done));
    } else {
      scope.run(done);
    }
  }
}
