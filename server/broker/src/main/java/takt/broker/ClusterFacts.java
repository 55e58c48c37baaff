package takt.broker;

import java.util.Map;
import java.util.OptionalLong;
import org.apache.kafka.image.ConfigurationImage;
import org.apache.kafka.image.MetadataImage;

/**
 * What Takt stores in Kafka's metadata, as settings of all brokers whose names begin with {@code
 * takt.}. Kafka keeps those without knowing them, and no mirror copies them.
 */
record ClusterFacts(Map<String, String> settings) {
  /** As the broker with a log folder knows them. It knows none until Kafka has started. */
  static ClusterFacts of(String folder) {
    return of(SafeSettings.METADATA.getOrDefault(folder, () -> MetadataImage.EMPTY).get());
  }

  static ClusterFacts of(MetadataImage metadata) {
    ConfigurationImage defaults = metadata.configs().resourceData().get(Growth.DEFAULTS);
    return new ClusterFacts(defaults == null ? Map.of() : defaults.data());
  }

  /** Empty also if the value is no number, since Kafka checks none. */
  OptionalLong number(String name) {
    String value = settings.get(name);
    return value != null && value.strip().matches("\\d{1,18}")
        ? OptionalLong.of(Long.parseLong(value.strip()))
        : OptionalLong.empty();
  }
}
