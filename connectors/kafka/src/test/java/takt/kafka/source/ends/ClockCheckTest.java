package takt.kafka.source.ends;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import takt.kafka.SharedBroker;
import takt.kafka.source.InputTopic;
import takt.kafka.source.PinnedTopic;
import takt.kafka.source.ReaderRun;

/** A job runs alone, and its clock is ten minutes ahead of the brokers'. */
@Timeout(120)
class ClockCheckTest {
  private static final long AHEAD_MS = 600_000;

  private final String topic = SharedBroker.newTopic(1);
  private final InputTopic input;
  private boolean listened;

  ClockCheckTest() throws Exception {
    try (ReaderRun run = new ReaderRun(topic, "cuts=none")) {
      input = new InputTopic(PinnedTopic.read(run.pinned));
    }
  }

  @AfterEach
  void close() {
    input.close();
  }

  /** The brokers may be too slow to tell their time, so it is asked until they have. */
  @Test
  void producersOnTheBrokersTimeOutvoteIt() {
    IOException found = null;
    while (found == null) {
      try {
        check(0, () -> send(0));
      } catch (IOException e) {
        found = e;
      }
    }
    assertThat(found).hasMessageContaining("ahead of the brokers'");
  }

  @Test
  void thoseOnItsOwnTimeDoNot() throws IOException {
    while (!listened) {
      assertThat(check(0, () -> send(AHEAD_MS))).isTrue();
    }
  }

  @Test
  void norDoesARecordThatWasThereBefore() throws IOException {
    while (!listened) {
      send(0);
      assertThat(check(0, () -> {})).isTrue();
    }
  }

  @Test
  void norDoAnyOnceItHasCutBeyondThem() throws IOException {
    assertThat(check(System.currentTimeMillis() + AHEAD_MS, () -> send(0))).isTrue();
  }

  private boolean check(long reachedMs, Runnable meanwhile) throws IOException {
    Runnable listening =
        () -> {
          listened = true;
          meanwhile.run();
        };
    long sealMs = System.currentTimeMillis() + AHEAD_MS;
    return new ClockCheck(input, 0, 1, listening)
        .allows(sealMs, reachedMs, () -> System.currentTimeMillis() + AHEAD_MS);
  }

  private void send(long aheadMs) {
    assertThatCode(() -> SharedBroker.send(topic, 0, System.currentTimeMillis() + aheadMs, "a"))
        .doesNotThrowAnyException();
  }
}
