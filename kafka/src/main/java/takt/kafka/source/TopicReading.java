package takt.kafka.source;

import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import takt.connectors.Pins;
import takt.kafka.KafkaAddress;
import takt.kafka.KafkaConnection;

/**
 * The options of an address that decide which records a job makes of its topic, and in which
 * batches. A job from an export must keep them.
 *
 * @param decoding a checksum of {@link #decodingSettings}, whose values an export may not hold
 */
record TopicReading(String decoder, String decoding, long capBytes) {
  /** What {@code accept=} names to let a job from an export have others. */
  static final String RISK = "other_reading";

  private static final Pattern LOGIN = Pattern.compile("(?i)password|secret|token|key|auth|user");

  static TopicReading of(String decoder, KafkaConnection connection, long capBytes) {
    return new TopicReading(
        decoder, Pins.fingerprint(decodingSettings(connection).toString()), capBytes);
  }

  /** The decoder's options but for its logins, and the rule for unknown schemas. */
  static Map<String, String> decodingSettings(KafkaConnection connection) {
    Map<String, String> settings = new TreeMap<>(connection.settings());
    settings
        .keySet()
        .removeIf(
            name ->
                name.startsWith(KafkaAddress.DECODER_PREFIX)
                    ? LOGIN.matcher(name).find()
                    : !name.endsWith("unknown.schema"));
    return settings;
  }

  void requireSameAs(TopicReading exported) {
    if (!decoder.equals(exported.decoder)) {
      throw refusal(exported.decoder.isEmpty() ? "no decoder" : "decoder=" + exported.decoder);
    }
    if (!decoding.equals(exported.decoding)) {
      throw refusal("other options for its decoder, or another unknown_schema");
    }
    if (capBytes != exported.capBytes) {
      throw refusal("cap_bytes=" + exported.capBytes);
    }
  }

  private static IllegalArgumentException refusal(String had) {
    return new IllegalArgumentException(
        ("the exported job had %s, so this one could give other output; give the address as it was,"
                + " or add accept=%s to it")
            .formatted(had, RISK));
  }
}
