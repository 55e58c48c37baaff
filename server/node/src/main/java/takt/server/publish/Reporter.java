package takt.server.publish;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import takt.api.connector.Position;
import takt.api.connector.Source;
import takt.engine.log.Archived;
import takt.engine.log.Head;
import takt.engine.meta.MetastorePaths;

/**
 * Passes on how far a job is to its source. Each report has a thread of its own, so that a source
 * out of reach holds up no other.
 */
final class Reporter {
  private final JobLog log;
  private final Source source;
  private final List<SinkFiller> sinks;
  private final Semaphore rounds = new Semaphore(0);
  private volatile long told = -1;

  Reporter(JobLog log, Source source, List<SinkFiller> sinks) {
    this.log = log;
    this.source = source;
    this.sinks = sinks;
  }

  /** Input counts as done once its output is in the sink, so a slow sink holds producers back. */
  void tellCommitted() throws IOException {
    long done = doneThrough(log.head());
    if (done > told) {
      List<Position> cuts = log.cutsAfter(done);
      if (!cuts.isEmpty()) {
        source.committed(cuts);
      }
      told = done;
    }
    rounds.release();
  }

  /** Waits for the next {@link #tellCommitted} to end. */
  void awaitTold(long limitMs) throws InterruptedException {
    if (log.job().mode().paced() && !log.job().traits().bounded()) {
      rounds.drainPermits();
      boolean unused = rounds.tryAcquire(limitMs, TimeUnit.MILLISECONDS);
    }
  }

  /**
   * A recovery may fall back on the older checkpoint, and a restored job begins at that of the
   * archive, so input is released up to both at most.
   */
  void tellReleased() throws IOException {
    long checkpoint = Math.min(log.head().released().batch(), archivedCheckpoint());
    List<Position> cuts = checkpoint < 0 ? List.of() : log.cutsAfter(checkpoint);
    if (!cuts.isEmpty()) {
      source.released(cuts);
    }
  }

  private long archivedCheckpoint() throws IOException {
    if (log.job().spec().archiving() == null) {
      return Long.MAX_VALUE;
    }
    return log.latest(MetastorePaths.archived(log.job().id()))
        .map(found -> Archived.FORMAT.decode(found.data()).checkpointBatch())
        .orElse(-1L);
  }

  /** The last batch, as the log counts them, whose output is where the user wants it. */
  private long doneThrough(Head head) throws IOException {
    long done = sinks.isEmpty() ? head.committed() : Long.MAX_VALUE;
    for (SinkFiller sink : sinks) {
      done = Math.min(done, sink.doneThrough(head));
    }
    return done;
  }
}
