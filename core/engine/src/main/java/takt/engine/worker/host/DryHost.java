package takt.engine.worker.host;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.api.connector.Source;
import takt.engine.job.JobRecord;
import takt.engine.job.LoadedJob;
import takt.engine.log.Head;
import takt.engine.meta.DryMetastore;
import takt.engine.meta.MetastorePaths;
import takt.engine.meta.Scope;
import takt.engine.protocol.AttemptStart;
import takt.engine.protocol.DryRounds;
import takt.engine.worker.WorkerContext;
import takt.runtime.Program;

/**
 * A worker's part in a job's {@linkplain DryRounds dry run}. Each round has a {@link JobHost} of
 * its own, which shares only the loaded classes with the job's.
 *
 * <p>Nothing of a round can last or be seen. It has another id than the job, which no heartbeat
 * names and under which no holder keeps a block. It has no followers, and a {@link DryMetastore}.
 */
final class DryHost {
  private static final Logger LOG = LoggerFactory.getLogger(DryHost.class);

  /** The job's host closes both parts. */
  private record Lent(Program program, Source source) implements LoadedJob {
    @Override
    public void close() {}
  }

  private final WorkerContext node;
  private final Scope scope;
  private final LocalJobState held;
  private long epoch;

  /** Is open until the latest order has ended. */
  private Scope rounds;

  /** There is one at most, so a call that is stuck in the job's code takes only one thread. */
  private @Nullable JobHost round;

  private boolean isDraining;
  private Runnable onceDrained = () -> {};

  /**
   * @param held the job's own, whose lanes are only asked to wait for the source
   */
  DryHost(WorkerContext node, Scope ofJob, LocalJobState held) {
    this.node = node.withoutFollowers();
    this.held = held;
    scope = ofJob.containing(this::broke);
    rounds = scope.child();
  }

  /** Takes the first order of each leader. */
  void follow(DryRounds order) {
    if (order.epoch() > epoch) {
      epoch = order.epoch();
      end();
      Scope its = scope.child();
      rounds = its;
      Program program = held.code().program();
      held.lanes()
          .run(
              0,
              its,
              List.of(),
              lane -> input(),
              input -> input.ifPresent(source -> goOn(order, 0, new Lent(program, source))),
              input -> {});
    }
  }

  /** Null between rounds. */
  @Nullable JobHost round() {
    return isDraining ? null : round;
  }

  /** Begins no more batches. */
  void end() {
    rounds.close();
    drain();
  }

  /** Also interrupts the job's code if that does not return. */
  void close() {
    scope.close();
    dropRound();
  }

  private Optional<Source> input() {
    try {
      return held.code().source().forDryRun();
    } catch (IOException | RuntimeException e) {
      LOG.info("A dry run has no input here: {}", e.toString());
      return Optional.empty();
    }
  }

  /** Leaves out the rounds that are over. */
  private void goOn(DryRounds order, int number, Lent code) {
    if (round != null) {
      onceDrained = rounds.guard(() -> goOn(order, number, code));
    } else if (number < order.rounds() && order.endsAtMs(number) <= node.clock().millis()) {
      goOn(order, number + 1, code);
    } else if (number < order.rounds()) {
      run(order, number, code);
    }
  }

  private void run(DryRounds order, int number, Lent code) {
    AttemptStart start = order.startOf(number);
    JobRecord job = start.job();
    Map<String, byte[]> entries =
        Map.of(
            MetastorePaths.job(job.spec().name()), JobRecord.FORMAT.encode(job),
            MetastorePaths.head(job.id()), Head.FORMAT.encode(Head.EMPTY));
    Revisions.Revision own = held.revisions().latest();
    JobHost host =
        new JobHost(
            node,
            new Scope(node.world(), new DryMetastore(node.world(), entries)),
            start,
            new Revisions.Revision(own.number(), own.afterBatch(), own.code(), code),
            this::broke);
    round = host;
    long compiledMs = node.world().compilingMs();
    rounds.after(
        order.endsAtMs(number) - node.clock().millis(),
        () -> {
          node.coordinators()
              .tellLeader(
                  new DryRounds.Report(
                      order.job(),
                      start.fence(),
                      node.coordinators().seat(),
                      host.longestDelayMs(),
                      node.world().compilingMs() - compiledMs,
                      host.state().trouble() != null));
          drain();
          goOn(order, number + 1, code);
        });
  }

  private void drain() {
    if (round != null && !isDraining) {
      isDraining = true;
      round.drain(
          scope.guard(
              () -> {
                dropRound();
                Runnable next = onceDrained;
                onceDrained = () -> {};
                next.run();
              }));
    }
  }

  private void dropRound() {
    JobHost over = round;
    round = null;
    isDraining = false;
    if (over != null) {
      over.close();
      node.reasons().clearAll(over.spec().id());
    }
  }

  private void broke(Throwable defect) {
    node.world().metDefect(defect);
    LOG.warn("A dry run ends here: {}", defect.toString());
    close();
  }
}
