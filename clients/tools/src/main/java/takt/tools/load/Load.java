package takt.tools.load;

import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import takt.tools.bench.BenchCluster;

/** One run of a {@link Feeder}, and of a {@link Listener} if there is a sink to listen to. */
public final class Load implements AutoCloseable {
  private static final long POLL_MS = 50;
  private static final long PROGRESS_MS = 5_000;
  private static final long PATIENCE_MS = 120_000;

  /** How long to go on listening for an answer that should not come. */
  private static final long REPEAT_WAIT_MS = 1_000;

  private final TopicFeed feed;
  private final Feeder feeder;
  private final List<Listener> listeners;
  private final long startMs;

  /** Starts at once. */
  public Load(TopicFeed feed, @Nullable Listener listener, Timing timing) throws IOException {
    this(
        feed,
        new Feeder(feed),
        listener == null ? List.of() : List.of(listener),
        System.currentTimeMillis(),
        timing);
  }

  Load(TopicFeed feed, Feeder feeder, List<Listener> listeners, long startMs, Timing timing) {
    this.feed = feed;
    this.feeder = feeder;
    this.listeners = listeners;
    this.startMs = startMs;
    listeners.forEach(listener -> listener.start(startMs, timing));
    feeder.start(startMs);
  }

  public long acknowledged() {
    return feeder.acknowledged();
  }

  /** Whether the last record has been due. */
  public boolean isOver() {
    return System.currentTimeMillis() - startMs > feed.log().profile().durationMs();
  }

  /** Waits until all is acknowledged, and answered unless answers have long ceased. */
  public void await(Consumer<String> tell) throws IOException {
    await(() -> listeners.isEmpty() || answered() >= acknowledged(), tell);
  }

  void await(BooleanSupplier isAnswered, Consumer<String> tell) throws IOException {
    long toldMs = System.currentTimeMillis();
    long movedMs = toldMs;
    long answered = 0;
    for (long quietMs = 0; quietMs < patienceMs(isAnswered); ) {
      BenchCluster.sleep(POLL_MS);
      long nowMs = System.currentTimeMillis();
      if (!feeder.isDone() || answered() > answered) {
        movedMs = nowMs;
      }
      quietMs = nowMs - movedMs;
      answered = answered();
      if (nowMs - toldMs >= PROGRESS_MS) {
        toldMs = nowMs;
        tell.accept(progress(nowMs));
      }
    }
  }

  private long patienceMs(BooleanSupplier isAnswered) throws IOException {
    if (!feeder.isDone() || !isAnswered.getAsBoolean()) {
      return PATIENCE_MS;
    }
    return listeners.isEmpty() ? 0 : REPEAT_WAIT_MS;
  }

  private long answered() {
    return listeners.stream().mapToLong(Listener::answered).sum();
  }

  private String progress(long nowMs) {
    String sent =
        String.format(
            Locale.ROOT, "%4d s  %,d acknowledged", (nowMs - startMs) / 1000, acknowledged());
    long worstMs = listeners.stream().mapToLong(Listener::takeWorstMs).max().orElse(0);
    return listeners.isEmpty()
        ? sent
        : sent + String.format(Locale.ROOT, ", %,d answered, worst %d ms", answered(), worstMs);
  }

  @Override
  public void close() {
    feeder.close();
  }
}
