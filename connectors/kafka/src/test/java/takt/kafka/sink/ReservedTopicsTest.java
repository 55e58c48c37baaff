package takt.kafka.sink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static takt.kafka.SharedBroker.TOPICS;
import static takt.kafka.SharedBroker.address;
import static takt.kafka.SharedBroker.newName;

import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class ReservedTopicsTest {
  private final KafkaSinkProvider provider = new KafkaSinkProvider();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "takt-cuts-NAME-ID",
        "takt-cuts-NAME-ID.schemas",
        "takt-reached-NAME-ID",
        "takt-requests-ID",
        "takt-keys-ID-ID",
        "NAME._batches",
        "NAME._claims",
        "NAME._earlier",
        "NAME._progress"
      })
  void aSinkOnATopicOfTaktsIsRefusedBeforeAnythingIsMade(String form) throws Exception {
    String topic = named(form);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> provider.pin(address(topic, ""), OpenSink.JOB))
        .withMessageContaining("its own records in topic '" + topic + "'");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> provider.pinFrom(address(topic, ""), "", OpenSink.JOB))
        .withMessageContaining("its own records");
    assertThat(TOPICS.exists(topic)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"takt-NAME", "takt-requests-log", "takt-cuts-daily", "NAME_claims"})
  void aNameThatOnlyLooksLikeOneIsTaken(String form) throws Exception {
    String topic = named(form);

    assertThat(PinnedSink.read(provider.pin(address(topic, ""), OpenSink.JOB)).base())
        .isEqualTo(topic);
  }

  private static String named(String form) {
    return form.replace("ID", Uuid.randomUuid().toString()).replace("NAME", newName());
  }
}
