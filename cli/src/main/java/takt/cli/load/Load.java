package takt.cli.load;

import java.io.IOException;
import java.util.Locale;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import takt.cli.bench.Rig;

/** One run of a {@link Feeder}, and of a {@link Listener} if there is a sink to listen to. */
public final class Load implements AutoCloseable {
  private static final long POLL_MS = 50;
  private static final long PROGRESS_MS = 5_000;
  private static final long PATIENCE_MS = 120_000;

  /** How long to go on listening for an answer that should not come. */
  private static final long REPEAT_WAIT_MS = 1_000;

  private final Feed feed;
  private final Feeder feeder;
  private final @Nullable Listener listener;
  private final long startMs;

  /** Starts at once. */
  public Load(Feed feed, @Nullable Listener listener, long warmUpMs) throws IOException {
    this.feed = feed;
    this.listener = listener;
    feeder = new Feeder(feed);
    startMs = System.currentTimeMillis();
    if (listener != null) {
      listener.start(startMs, warmUpMs);
    }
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
    long toldMs = System.currentTimeMillis();
    long movedMs = toldMs;
    long answered = 0;
    while (!feeder.isDone() || (listener != null && answered < acknowledged())) {
      Rig.sleep(POLL_MS);
      long nowMs = System.currentTimeMillis();
      if (!feeder.isDone() || (listener != null && listener.answered() > answered)) {
        movedMs = nowMs;
      } else if (nowMs - movedMs > PATIENCE_MS) {
        return;
      }
      answered = listener == null ? 0 : listener.answered();
      if (nowMs - toldMs >= PROGRESS_MS) {
        toldMs = nowMs;
        tell.accept(
            String.format(
                    Locale.ROOT,
                    "%4d s  %,d acknowledged",
                    (nowMs - startMs) / 1000,
                    acknowledged())
                + (listener == null ? "" : String.format(Locale.ROOT, ", %,d answered", answered)));
      }
    }
    Rig.sleep(listener == null ? 0 : REPEAT_WAIT_MS);
  }

  @Override
  public void close() {
    feeder.close();
  }
}
