package takt.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class MetastorePulseTest {
  @Test
  void anAnswerThatWasGivenBeforeTheCallDoesNotCount() throws Exception {
    AtomicLong epoch = new AtomicLong(1);
    Semaphore asked = new Semaphore(0);
    CompletableFuture<Void> thaw = new CompletableFuture<>();
    MetastorePulse pulse =
        new MetastorePulse(
            () -> {
              long answer = epoch.get();
              asked.release();
              thaw.join();
              return answer;
            });
    assertThat(pulse.epoch(Duration.ZERO)).isEmpty();
    asked.acquire();
    epoch.set(2);
    Thread caller = Thread.currentThread();
    new Thread(
            () -> {
              while (caller.getState() != Thread.State.TIMED_WAITING) {
                Thread.onSpinWait();
              }
              thaw.complete(null);
            })
        .start();

    assertThat(pulse.epoch(Duration.ofMinutes(1))).hasValue(2);
  }
}
