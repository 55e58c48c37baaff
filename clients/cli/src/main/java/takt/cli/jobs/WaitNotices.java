package takt.cli.jobs;

import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import takt.client.TaktException;
import takt.platform.Daemons;

/** Runs beside a command that takes long, and tells each new reason why it waits. */
final class WaitNotices implements AutoCloseable {
  private static final long EVERY_MS = 2000;

  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(Daemons.named("takt-notices"));
  private String told = "";

  /**
   * @param reason gives a sentence, or an empty text if all moves
   */
  WaitNotices(Supplier<String> reason, Consumer<String> tell) {
    var unused =
        timer.scheduleWithFixedDelay(
            () -> look(reason, tell), EVERY_MS, EVERY_MS, TimeUnit.MILLISECONDS);
  }

  @Override
  public void close() {
    timer.shutdownNow();
  }

  private void look(Supplier<String> reason, Consumer<String> tell) {
    try {
      String now = reason.get();
      if (!now.isEmpty() && !now.equals(told) && !timer.isShutdown()) {
        tell.accept(now);
      }
      told = now;
    } catch (TaktException e) {
      // The client has failed or is closed, which the command itself reports.
    }
  }
}
