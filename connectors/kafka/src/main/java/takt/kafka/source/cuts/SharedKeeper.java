package takt.kafka.source.cuts;

import java.io.IOException;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import takt.kafka.BrokerRequests;
import takt.kafka.source.fetch.FetchThread;
import takt.kafka.source.fetch.ReaderPartitions;

/**
 * The one thread and wire that store and fetch seals for all readers of an attempt in a process.
 * Thread-safe.
 */
public final class SharedKeeper {
  private final FetchThread fetchThread;
  private final SharedCuts cuts;
  private final CutLog.Writer writer;
  private final LongSupplier clockMs;
  private volatile List<ReaderPartitions> readers = List.of();
  private @Nullable IOException failure;

  SharedKeeper(SharedCuts cuts, CutLog.Writer writer, LongSupplier clockMs) {
    this.cuts = cuts;
    this.writer = writer;
    this.clockMs = clockMs;
    fetchThread = new FetchThread("kafka-seal", cuts.topic.links, Shifts::new, this::fail);
  }

  synchronized void join(ReaderPartitions reader) {
    boolean first = readers.isEmpty();
    readers = Stream.concat(readers.stream(), Stream.of(reader)).toList();
    if (failure != null) {
      reader.fail(failure);
    } else if (first) {
      fetchThread.start();
    } else {
      fetchThread.wake();
    }
  }

  /** Returns whether that was the last reader. None may join after that. */
  synchronized boolean leave(ReaderPartitions reader) {
    readers = readers.stream().filter(other -> !other.equals(reader)).toList();
    return readers.isEmpty();
  }

  public void wake() {
    fetchThread.wake();
  }

  public void stop() {
    fetchThread.stop();
  }

  public String waitingFor() {
    return fetchThread.waitingFor();
  }

  public boolean isPatient() {
    return fetchThread.isPatient();
  }

  private synchronized void fail(IOException cause) {
    failure = cause;
    readers.forEach(reader -> reader.fail(cause));
  }

  /**
   * Starts a new keeper whenever the readers change. It hands some readers their seals again, which
   * changes nothing.
   */
  private final class Shifts implements FetchThread.Work {
    private final BrokerRequests wire;
    private final CutTopic.Incarnation incarnation;
    private List<ReaderPartitions> served = readers;
    private SealKeeper keeper;

    Shifts(BrokerRequests wire) {
      this.wire = wire;
      incarnation = new CutTopic.Incarnation(wire);
      keeper = new SealKeeper(cuts, wire, incarnation, served, writer, clockMs);
    }

    @Override
    public void step() throws IOException {
      if (!served.equals(readers)) {
        served = readers;
        keeper = new SealKeeper(cuts, wire, incarnation, served, writer, clockMs);
      }
      keeper.step();
    }

    @Override
    public String waitingFor() {
      return keeper.waitingFor();
    }

    @Override
    public boolean isPatient() {
      return keeper.isPatient();
    }
  }
}
