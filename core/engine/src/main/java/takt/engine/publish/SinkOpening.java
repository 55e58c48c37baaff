package takt.engine.publish;

import java.io.IOException;
import java.util.Objects;
import java.util.function.Consumer;
import takt.api.connector.LogSink;
import takt.api.connector.RestorableLogs;
import takt.api.migrations.Rule;
import takt.base.Strand;
import takt.engine.job.JobRecord;
import takt.engine.meta.Scope;
import takt.store.Blocks;

/**
 * One try to make a sink's opening, and to store it. That takes seconds and suits any attempt. The
 * first opening that any worker stores counts. It closes its scope when it ends. Used on the loop.
 *
 * @param tried hears whether an opening is now stored
 */
record SinkOpening(
    Scope scope,
    Strand strand,
    Blocks blocks,
    JobRecord job,
    PublisherContext publisherContext,
    SinkAccess reach,
    Consumer<Boolean> tried,
    Consumer<Throwable> failed) {
  /** An opening as it is to be stored, and the first batch from which on the sink has no rows. */
  private record Begun(AppendProgress opening, long firstUnwritten) {}

  void begin() {
    LogSink sink = publisherContext.sink();
    reach.waitsFor(
        "the sink, which has not answered yet", "Check that this worker reaches it.", true);
    OpenLogs.run(
        strand,
        scope,
        () -> {
          sink.reach();
          return sink;
        },
        reached -> {
          reach.recovered();
          reach.waitsFor("the sink to be opened", "This ends by itself.", false);
          make(sink);
        },
        cause -> {
          // A sink may have another way than from this machine, which counts for no reach.
          reach.failed(cause);
          make(sink);
        });
  }

  private void make(LogSink sink) {
    OpenLogs.run(strand, scope, () -> openingOf(sink), this::store, this::fail);
  }

  private Begun openingOf(LogSink sink) throws IOException {
    LogSink.Opening opening = sink.beginAt(job.spec().firstBatch());
    if (opening.tips().isEmpty()) {
      throw new IOException("the sink's opening has no logs");
    }
    if (Rule.SINKS_KNOW_THEIR_SYSTEM.holdsIn(job.spec().code().semantics())
        && sink instanceof RestorableLogs.Origin own) {
      opening = own.tiedToItsSystem(opening);
      opening =
          Rule.SINKS_MAY_BE_GATED.holdsIn(job.spec().code().semantics())
              ? own.withItsGate(opening)
              : opening;
    }
    long first = Math.max(opening.firstBatch(), job.spec().firstBatch());
    return new Begun(
        AppendProgress.opening(Objects.requireNonNull(opening.plan()), first, opening.tips()),
        Math.max(first, opening.firstUnwritten()));
  }

  private void store(Begun begun) {
    ProgressStore progress = new ProgressStore(scope, job, publisherContext.route());
    new OpeningCheck(scope, blocks, job, progress, this::fail)
        .run(begun.firstUnwritten(), () -> progress.open(begun.opening(), this::end));
  }

  private void end(boolean isStored) {
    scope.close();
    tried.accept(isStored);
  }

  private void fail(Throwable cause) {
    scope.close();
    failed.accept(cause);
  }
}
