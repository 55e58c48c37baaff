package takt.kafka.source.fetch;

import java.io.IOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import takt.kafka.BrokerRequests;
import takt.kafka.KafkaConnection;
import takt.kafka.source.Links;

/** A thread that polls a wire for some work, until it is stopped or fails. */
public final class FetchThread {
  /** Long enough for the wire to be handed back, so that the next reader gets it. */
  private static final long STOP_WAIT_MS = 20;

  /** What the thread does. */
  public interface Work {
    /** Makes one step of progress, with a brief poll of the wire. */
    void step() throws IOException;

    /** A noun phrase; empty unless an answer has been awaited for a while. */
    String waitingFor();

    /** Whether that wait is by choice, and ends by itself. */
    default boolean isPatient() {
      return false;
    }

    /** Frees what it holds, on the thread. */
    default void close() {}
  }

  /** Sets the work up, on the thread. */
  public interface Setup {
    Work on(BrokerRequests wire) throws IOException;
  }

  private final Links links;
  private final Thread thread;
  private volatile @Nullable BrokerRequests wire;
  private volatile String waitingFor = "";
  private volatile boolean patient;
  private volatile boolean stopped;

  public FetchThread(String name, Links links, Setup setup, Consumer<IOException> failed) {
    this.links = links;
    thread = KafkaConnection.daemon(name, () -> run(setup, failed));
  }

  public void start() {
    thread.start();
  }

  /** Has the next step begin at once. */
  public void wake() {
    BrokerRequests polled = wire;
    if (polled != null) {
      polled.wakeup();
    }
  }

  public String waitingFor() {
    return waitingFor;
  }

  public boolean isPatient() {
    return patient;
  }

  public void stop() {
    stopped = true;
    wake();
    try {
      thread.join(STOP_WAIT_MS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void run(Setup setup, Consumer<IOException> failed) {
    BrokerRequests mine = null;
    try {
      mine = links.borrow();
      wire = mine;
      Work work = setup.on(mine);
      try {
        while (!stopped) {
          work.step();
          patient = work.isPatient();
          waitingFor = work.waitingFor();
        }
      } finally {
        work.close();
      }
      wire = null;
      links.giveBack(mine);
    } catch (IOException | RuntimeException | OutOfMemoryError e) {
      wire = null;
      failed.accept(e instanceof IOException known ? known : links.failure(e));
      if (mine != null) {
        mine.close();
      }
    }
  }
}
