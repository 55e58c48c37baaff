package takt.engine.worker.host;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.api.connector.InputLostException;
import takt.api.connector.Position;
import takt.api.connector.ReaderContext;
import takt.api.connector.Source;
import takt.api.connector.SourceReader;
import takt.base.Strand;
import takt.engine.meta.Scope;
import takt.engine.worker.WorkerContext;

/**
 * Tracks whether this worker can read a job's source. While it cannot, it reports that, and the job
 * may go on without it. It then keeps retrying the read that it was stuck on, so that it takes part
 * again only once that works.
 */
public final class SourceAccess {
  private static final Logger LOG = LoggerFactory.getLogger(SourceAccess.class);
  private static final String TOPIC = "source";
  private static final String OWED_TOPIC = "source of read batches";
  private static final String REMEDY =
      "Check that the source runs, and that this worker can reach it.";

  /** A read that did not go through. */
  public record Read(long originMs, long batch, List<Position> from) {}

  private final WorkerContext node;
  private final Scope scope;
  private final long job;
  private final Source source;
  private @Nullable Read stuck;
  private @Nullable String onlyFor;
  private @Nullable Strand strand;
  private boolean trying;
  private boolean patient;

  // These belong to the strand.
  private @Nullable SourceReader reader;
  private @Nullable Read readerFor;

  SourceAccess(WorkerContext node, Scope scope, long job, Source source) {
    this.node = node;
    this.scope = scope;
    this.job = job;
    this.source = source;
  }

  /**
   * Called now and then while no attempt reads the source here. It then retries the stuck read
   * itself.
   */
  public void isUnused() {
    owes("");
    if (stuck == null) {
      works();
    } else if (!trying) {
      tryAgain(stuck);
    }
  }

  public void isStuck(Read read, String what) {
    if (patient) {
      // The time that the reader chose to wait does not count against this worker.
      works();
    }
    onlyFor = stuck == null || what.equals(onlyFor) ? what : null;
    stuck = read;
    node.reasons().cannotReach(job, TOPIC, what, REMEDY);
  }

  /**
   * Reports a wait that is not held against this worker, since a source without a schedule may
   * simply have nothing new.
   */
  public void isIdle(String what) {
    node.reasons().waitsFor(job, TOPIC, what, REMEDY);
  }

  /** Reports what readers wait for though they are ready; empty if nothing. */
  public void owes(String what) {
    if (what.isEmpty()) {
      node.reasons().clear(job, OWED_TOPIC);
    } else {
      String remedy = "Check that the source runs, and that the job's login may use it.";
      node.reasons().waitsFor(job, OWED_TOPIC, what, remedy);
    }
  }

  /** Reports a wait that the reader has chosen, though it reaches the source. */
  public void isPatient(String what) {
    patient = true;
    stuck = null;
    node.reasons().waitsFor(job, TOPIC, what, "The wait ends by itself.");
  }

  /**
   * Ends the wait if it has only ever been for {@code what}. After any other trouble, only a
   * successful read ends it.
   */
  public void passed(String what) {
    if (stuck != null && what.equals(onlyFor)) {
      works();
    }
  }

  public void works() {
    node.reasons().clear(job, TOPIC);
    stuck = null;
    patient = false;
    endTries();
  }

  void close() {
    owes("");
    endTries();
  }

  private void endTries() {
    if (strand != null) {
      strand.execute(this::closeReader);
      strand.close();
      strand = null;
    }
  }

  private void tryAgain(Read read) {
    if (strand == null) {
      strand = scope.world().strand("source-check-" + job);
    }
    trying = true;
    strand.execute(
        () -> {
          boolean worked = tryRead(read);
          scope.execute(
              () -> {
                trying = false;
                if (worked && read.equals(stuck)) {
                  works();
                }
              });
        });
  }

  private synchronized boolean tryRead(Read read) {
    try {
      if (reader == null || !read.equals(readerFor)) {
        closeReader();
        readerFor = read;
        reader =
            source.open(
                read.from(), new ReaderContext(read.originMs(), node.clock()::millis, () -> {}));
      }
      if (!reader.ready(read.batch())) {
        return false;
      }
      for (Position from : read.from()) {
        reader.read(read.batch(), from, (offset, bytes, start, length) -> {});
      }
      closeReader();
      return true;
    } catch (IOException | RuntimeException | LinkageError e) {
      closeReader();
      // If the input has expired meanwhile, the source has still answered, so it is in reach.
      return e instanceof InputLostException;
    }
  }

  private synchronized void closeReader() {
    try {
      if (reader != null) {
        reader.close();
      }
    } catch (IOException | RuntimeException e) {
      LOG.warn("A reader of the source did not close cleanly", e);
    }
    reader = null;
  }
}
