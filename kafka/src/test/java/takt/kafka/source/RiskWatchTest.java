package takt.kafka.source;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static takt.kafka.SharedBroker.newTopic;

import java.io.IOException;
import java.util.Map;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import takt.kafka.SharedBroker;
import takt.knownbugs.KnownBug;

/** Settings that guard a job's input are checked for its whole life, by every process. */
@Timeout(120)
class RiskWatchTest {
  private static final String UNCLEAN = "unclean.leader.election.enable";

  @ParameterizedTest
  @CsvSource({"1, 0", "1000, 4"})
  void aJobOfTheLastReleaseAcceptsNoRiskThatCameAfterTheFirstLook(String flush, int bits)
      throws Exception {
    String topic =
        SharedBroker.createTopic(SharedBroker.newName(), 1, Map.of("flush.messages", flush));
    try (ReaderRun run = ofVersion4(topic)) {
      String group = JobProgress.ownGroup(run.job.jobName(), run.job.jobId()) + ".risks";
      try (TopicIngest first = watching(run)) {
        assertThat(first.whyUnsafe()).isEmpty();
        while (Groups.offsets(SharedBroker.TOPICS, group).isEmpty()) {
          Thread.sleep(10);
        }
      }
      assertThat(Groups.offsets(SharedBroker.TOPICS, group).values())
          .containsExactly(new OffsetAndMetadata(0, "takt1 " + run.job.jobId() + " 0 " + bits));
      SharedBroker.set(topic, UNCLEAN, "true");

      try (TopicIngest restarted = watching(run)) {
        assertThat(restarted.whyUnsafe().orElseThrow())
            .contains(UNCLEAN + "=true")
            .doesNotContain("flush.messages=");
      }
      run.delete();
      assertThat(Groups.offsets(SharedBroker.TOPICS, group)).isEmpty();
    }
  }

  @Test
  @KnownBug(id = "R4-D8", failsWith = "[the refusal of input]")
  void norOneThatCameBetweenItsSubmitAndTheUpgrade() throws Exception {
    String topic = newTopic(1);
    try (ReaderRun run = ofVersion4(topic)) {
      SharedBroker.set(topic, UNCLEAN, "true");
      try (TopicIngest upgraded = watching(run)) {
        assertThat(upgraded.whyUnsafe().orElse("")).as("the refusal of input").contains(UNCLEAN);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "cuts, unclean.leader.election.enable, true, false",
    "cuts, retention.ms, 3600000, -1",
    "keys, flush.messages, 1000, 1",
    "keys, retention.ms, 3600000, -1"
  })
  void theTopicsOfCutsAndKeysAreWatchedToo(String which, String setting, String unsafe, String safe)
      throws Exception {
    try (ReaderRun run = new ReaderRun(newTopic(1), "");
        TopicIngest inlet = watching(run)) {
      PinnedTopic pinned = PinnedTopic.read(run.pinned);
      String topic =
          which.equals("cuts")
              ? requireNonNull(pinned.cuts()).topic()
              : SharedBroker.createTopic("takt-requests-" + pinned.topicId(), 1, Map.of());
      SharedBroker.set(topic, setting, unsafe);
      while (inlet.whyUnsafe().isEmpty()) {
        Thread.sleep(10);
      }
      assertThat(inlet.whyUnsafe().orElseThrow()).contains(topic, setting + "=" + unsafe);
      SharedBroker.set(topic, setting, safe);
      while (inlet.whyUnsafe().isPresent()) {
        Thread.sleep(10);
      }
    }
  }

  private static ReaderRun ofVersion4(String topic) throws IOException {
    return new ReaderRun(
        SharedBroker.address(topic, "accept=flush.messages"),
        pin ->
            ReaderRun.ofVersion5(pin)
                .replace("\"version\":5", "\"version\":4")
                .replace(",\"accepted\":[\"flush.messages\"]", ""));
  }

  private static TopicIngest watching(ReaderRun run) throws IOException {
    var inlet = new TopicIngest(run.pinned, run.job.jobName(), run.job.jobId());
    inlet.watchSettings();
    return inlet;
  }
}
