package takt.kafka;

import java.io.IOException;
import java.io.StringReader;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.producer.ProducerConfig;

/**
 * The file of client settings that {@code config=} names. Kafka ignores a name that it does not
 * know, and would then connect without TLS or a login, so names that are nearly right are refused
 * here. No message quotes a value.
 */
record ClientSettingsFile(String file) {
  private static final Pattern NAME = Pattern.compile("[\\w.-]+");
  private static final Pattern QUOTED = Pattern.compile("\".*\"|'.*'");

  /** Names of librdkafka, with what starts the name that Java's client needs in their place. */
  private static final Map<String, String> OF_LIBRDKAFKA =
      Map.of(
          "sasl.mechanisms", "sasl.mechanism",
          "sasl.username", "sasl.jaas.config",
          "ssl.ca.location", "ssl.truststore",
          "ssl.key.location", "ssl.keystore");

  Map<String, String> read() {
    Properties loaded = new Properties();
    try {
      loaded.load(new StringReader(Files.readString(Path.of(file)).replaceFirst("^\uFEFF", "")));
    } catch (CharacterCodingException e) {
      throw refusal("is not UTF-8; save it as that");
    } catch (IllegalArgumentException e) {
      throw refusal("has a malformed \\u escape; write each backslash twice");
    } catch (IOException e) {
      throw new IllegalArgumentException(
          "cannot read config=%s (%s); for a job, give a path on the coordinators' machines"
              .formatted(file, e.getClass().getSimpleName()),
          e);
    }
    Map<String, String> settings = new TreeMap<>();
    loaded.stringPropertyNames().forEach(name -> settings.put(name, loaded.getProperty(name)));
    settings.forEach((name, value) -> check(name, value, settings.keySet()));
    return settings;
  }

  private void check(String name, String value, Set<String> names) {
    if (!NAME.matcher(name).matches()) {
      throw refusal(
          "has a setting whose name is not plain ASCII letters, digits, dots, dashes and underscores; save it as UTF-8, with one NAME=VALUE a line");
    }
    String plain = name.toLowerCase(Locale.ROOT).replaceAll("[_-]", ".");
    if (!isKafkas(name) && isKafkas(plain)) {
      throw refusal("sets " + name + ", which Kafka would pass over; write " + plain);
    }
    String needed = OF_LIBRDKAFKA.get(name);
    if (needed != null && names.stream().noneMatch(n -> !n.equals(name) && n.startsWith(needed))) {
      throw refusal("sets %s, which only librdkafka knows; Takt needs %s".formatted(name, needed));
    }
    if (isKafkas(name) && !name.endsWith("password") && QUOTED.matcher(value.strip()).matches()) {
      throw refusal("has quotes around the value of " + name + "; remove them");
    }
  }

  private static boolean isKafkas(String name) {
    return ConsumerConfig.configNames().contains(name)
        || ProducerConfig.configNames().contains(name);
  }

  private IllegalArgumentException refusal(String what) {
    return new IllegalArgumentException("config=" + file + " " + what);
  }
}
