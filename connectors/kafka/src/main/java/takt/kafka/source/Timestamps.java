package takt.kafka.source;

import java.io.IOException;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import takt.kafka.KafkaAddress;
import takt.kafka.Topics;
import takt.kafka.source.ends.ProducerPatience;

/** Whose clock stamps a topic's records, and so decides their batches. */
public enum Timestamps {
  /** A record bears the time of its arrival at the leader, so no fault can make it late. */
  BROKERS("LogAppendTime"),

  /**
   * A record bears the time that its producer gave it, so history is cut as it happened. A submit
   * does not choose it by default, since a frozen broker then stops the job for 35 s instead of a
   * few. Choose it for a topic that gets history. See journal/bugs/K6-the-brokers-clock.md.
   */
  PRODUCERS("CreateTime");

  static final String OPTION = "timestamps";
  static final String SETTING = "message.timestamp.type";

  private final String value;

  Timestamps(String value) {
    this.value = value;
  }

  /** What an address asks for, if anything. */
  static Optional<Timestamps> askedBy(KafkaAddress address) {
    return address
        .option(OPTION)
        .map(
            word ->
                switch (word) {
                  case "brokers" -> BROKERS;
                  case "producers" -> PRODUCERS;
                  default ->
                      throw new IllegalArgumentException(
                          "%s=%s in the address of topic '%s' must be brokers or producers"
                              .formatted(OPTION, word, address.topic()));
                });
  }

  /** By the value of a topic's {@link #SETTING}, which is null if the brokers hide it. */
  static Timestamps ofSetting(@Nullable String value) {
    return BROKERS.value.equals(value) ? BROKERS : PRODUCERS;
  }

  public static Timestamps of(Topics topics, String topic) throws IOException {
    return ofSetting(topics.settings(topic).get(SETTING));
  }

  /** For a new topic. */
  Map<String, String> settings() {
    return Map.of(SETTING, value);
  }

  /** Throws a message for the user unless a topic has these. */
  void require(Timestamps found, String topic) {
    if (found != this) {
      throw new IllegalArgumentException(
          "the address has %s=%s, but topic '%s' has %s=%s; set that to %s, or remove the option"
              .formatted(
                  OPTION, name().toLowerCase(Locale.ROOT), topic, SETTING, found.value, value));
    }
  }

  /** What a submit says of a topic whose producers stamp the records. */
  static String costOfWaits(String topic) {
    return ("topic '%s' has its producers' timestamps, so a frozen broker can stop this job for up"
            + " to %d s while it waits for them; to end those waits, set %s=%s on the topic")
        .formatted(topic, ProducerPatience.STEADY_WAIT_MS / 1_000, SETTING, BROKERS.value);
  }
}
