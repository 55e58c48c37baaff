package takt.server.job;

import java.io.IOException;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Cut;
import takt.api.connector.Position;
import takt.api.connector.RecordSink;
import takt.api.connector.SourceReader;

/**
 * A reader from a job's jar. What the event loop wants to know of it is asked on a thread of its
 * own, so that an answer that is slow, or throws, holds up only this job.
 */
final class JarReader implements SourceReader {
  private final Semaphore questions = new Semaphore(0);
  private final Runnable wake;
  private final SourceReader own;
  private final boolean alwaysReady;
  private final Thread asker = new Thread(this::answerQuestions, "source-asker");
  private volatile long wantedBatch = -1;
  private volatile long readyBatch = -1;
  private volatile String waitingFor = "";
  private volatile @Nullable Throwable failure;
  private volatile boolean patient;
  private volatile boolean closed;

  JarReader(SourceReader own, Runnable wake) {
    this.own = own;
    this.wake = wake;
    alwaysReady = own.isAlwaysReady();
    if (!alwaysReady) {
      asker.setDaemon(true);
      asker.start();
    }
  }

  @Override
  public boolean ready(long batch) {
    if (alwaysReady || readyBatch == batch || failure != null) {
      return true;
    }
    wantedBatch = batch;
    questions.release();
    return false;
  }

  @Override
  public String waitingFor() {
    return waitingFor;
  }

  @Override
  public boolean isPatient() {
    return patient;
  }

  @Override
  public boolean isAlwaysReady() {
    return alwaysReady;
  }

  @Override
  public Cut read(long batch, Position from, RecordSink into) throws IOException {
    Throwable thrown = failure;
    if (thrown != null) {
      throw new IOException("the source's reader threw " + thrown, thrown);
    }
    return own.read(batch, from, into);
  }

  @Override
  public void reread(Position from, Position to, RecordSink into) throws IOException {
    own.reread(from, to, into);
  }

  @Override
  public void close() throws IOException {
    closed = true;
    questions.release();
    asker.interrupt();
    own.close();
  }

  private void answerQuestions() {
    try {
      for (questions.acquireUninterruptibly(); !closed; questions.acquireUninterruptibly()) {
        questions.drainPermits();
        answer(wantedBatch);
        if (closed) {
          return;
        }
      }
    } catch (RuntimeException | Error e) {
      failure = e;
      wake.run();
    }
  }

  /** A batch that is ready may be under way already, and must not be asked about again. */
  private void answer(long batch) {
    if (batch == readyBatch) {
      return;
    }
    if (own.ready(batch)) {
      waitingFor = "";
      patient = false;
      readyBatch = batch;
      wake.run();
    } else {
      waitingFor = own.waitingFor();
      patient = own.isPatient();
    }
  }
}
