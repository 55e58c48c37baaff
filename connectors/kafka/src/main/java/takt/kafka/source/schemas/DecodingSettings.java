package takt.kafka.source.schemas;

import static takt.kafka.KafkaAddress.DECODER_PREFIX;
import static takt.kafka.KafkaAddress.SECRET_DECODER_PREFIX;

import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import takt.kafka.KafkaConnection;

/**
 * The settings that decide which records are made of a topic: the decoder's options, and the rule
 * for unknown schemas. A job keeps them for life, but for those that are marked secret.
 *
 * @param open by their names, such as {@code decoder.charset}
 * @param secret by the names that they would have without the mark
 */
public record DecodingSettings(Map<String, String> open, Map<String, String> secret) {
  public static DecodingSettings of(KafkaConnection connection) {
    Map<String, String> open = new TreeMap<>();
    Map<String, String> secret = new TreeMap<>();
    connection
        .settings()
        .forEach(
            (name, value) -> {
              if (name.startsWith(SECRET_DECODER_PREFIX)) {
                secret.put(DECODER_PREFIX + name.substring(SECRET_DECODER_PREFIX.length()), value);
              } else if (name.startsWith(DECODER_PREFIX) || name.endsWith("unknown.schema")) {
                open.put(name, value);
              }
            });
    for (String name : secret.keySet()) {
      if (open.containsKey(name)) {
        throw new IllegalArgumentException(
            "both %1$s and secret.%1$s are given; remove one".formatted(name));
      }
    }
    return new DecodingSettings(open, secret);
  }

  /** As the decoder asks for them. */
  public Map<String, String> ofDecoder() {
    Map<String, String> options = new TreeMap<>();
    for (String name : names()) {
      if (name.startsWith(DECODER_PREFIX)) {
        options.put(
            name.substring(DECODER_PREFIX.length()), open.getOrDefault(name, secret.get(name)));
      }
    }
    return options;
  }

  private Set<String> names() {
    Set<String> names = new TreeSet<>(open.keySet());
    names.addAll(secret.keySet());
    return names;
  }

  /** Those of a job's earlier open settings and of these that must be the same in both. */
  public Set<String> comparedWith(Set<String> earlier) {
    Set<String> names = new TreeSet<>(open.keySet());
    names.addAll(earlier);
    names.removeAll(secret.keySet());
    return names;
  }

  /** Refuses to do without any of a job's secret settings. */
  public void requireAll(Collection<String> secrets) {
    for (String name : secrets) {
      if (!names().contains(name)) {
        throw new IllegalArgumentException(
            "the job's decoder has secret.%s; give it again, with its old or a new value"
                .formatted(name));
      }
    }
  }

  /** For a reconnect. Throws a message for the user, which has no value. */
  public void requireSameAs(DecodingSettings earlier) {
    requireAll(earlier.secret.keySet());
    for (String name : comparedWith(earlier.open.keySet())) {
      if (!Objects.equals(
          open.get(name), earlier.open.getOrDefault(name, earlier.secret.get(name)))) {
        throw new IllegalArgumentException(
            "%s decides what the job has read; give it as at submit%s"
                .formatted(name, howToMark(name)));
      }
    }
  }

  /** The end of a refusal that names this setting. */
  public static String howToMark(String name) {
    return name.startsWith(DECODER_PREFIX)
        ? ". If it is a password or the like, which changes no record, write secret." + name
        : "";
  }
}
