package takt.kafka.source.retention;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static takt.kafka.SharedBroker.newTopic;

import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import takt.kafka.SharedBroker;
import takt.kafka.source.KafkaSourceProvider;
import takt.kafka.source.PinnedTopic;
import takt.kafka.source.ReaderRun;
import takt.kafka.source.TopicIngest;

/** Settings that guard a job's input are checked for its whole life, by every process. */
@Timeout(120)
class RiskWatchTest {
  private static final String UNCLEAN = "unclean.leader.election.enable";

  @Test
  void aSafeJobWithoutAListOfRisksNeedsNothing() throws Exception {
    try (ReaderRun run = ofVersion4(newTopic(1));
        TopicIngest upgraded = watching(run)) {
      assertThat(upgraded.whyUnsafe()).isEmpty();
    }
  }

  @Test
  void anUnsafeOneTakesInputOnlyOnceAReconnectAcceptsEachRisk() throws Exception {
    String topic =
        SharedBroker.createTopic(SharedBroker.newName(), 1, Map.of("flush.messages", "1000"));
    try (ReaderRun run = ofVersion4(topic)) {
      SharedBroker.set(topic, UNCLEAN, "true");
      assertThat(refusal(run, run.pinned).orElseThrow())
          .contains(UNCLEAN + "=true", "flush.messages=1000", "accept=flush.messages," + UNCLEAN);

      String half = accepting(run, run.pinned, "flush.messages");
      assertThat(refusal(run, half).orElseThrow())
          .contains(UNCLEAN + "=true")
          .doesNotContain("flush.messages=");
      assertThat(refusal(run, accepting(run, half, UNCLEAN))).isEmpty();
    }
  }

  private static String accepting(ReaderRun run, String pinned, String risk) throws IOException {
    String address = SharedBroker.address(PinnedTopic.read(pinned).topic(), "accept=" + risk);
    return new KafkaSourceProvider().repin(pinned, address, run.job);
  }

  private static Optional<String> refusal(ReaderRun run, String pinned) throws IOException {
    try (var inlet = new TopicIngest(pinned, run.job.jobName(), run.job.jobId())) {
      inlet.watchSettings();
      return inlet.whyUnsafe();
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
