package takt.kafka;

import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import takt.connectors.format.Format;

/**
 * An address of the form {@code kafka://HOST:PORT,.../TOPIC?name=value&...}. One that parses holds
 * no password, since client settings come from a file; errors never quote one that does not parse.
 */
public record KafkaAddress(String bootstrap, String topic, Map<String, String> options) {
  public static final String SCHEME = "kafka";

  /** What starts the name of an option, or of a setting, that is for the user's decoder. */
  public static final String DECODER_PREFIX = "decoder.";

  /** The same for a password or the like, which may change and stays out of exports. */
  public static final String SECRET_DECODER_PREFIX = "secret." + DECODER_PREFIX;

  private static final String BROKER = "(?:[\\w.-]+|\\[[0-9a-fA-F:.]+]):\\d{1,5}";
  private static final Pattern FORM =
      Pattern.compile("kafka://(" + BROKER + "(?:," + BROKER + ")*+)/([^?]*)(?:\\?(.*))?");
  private static final Pattern TOPIC = Pattern.compile("[a-zA-Z0-9._-]{1,249}");

  /** The client settings that the guarantees rest on, with the values that a file may repeat. */
  private static final Map<String, List<String>> FIXED =
      Map.ofEntries(
          Map.entry("acks", List.of("all", "-1")),
          Map.entry("enable.idempotence", List.of("true")),
          Map.entry("isolation.level", List.of("read_committed")),
          Map.entry("auto.offset.reset", List.of("none")),
          Map.entry("enable.auto.commit", List.of("false")),
          Map.entry("allow.auto.create.topics", List.of("false")),
          Map.entry("group.id", List.of()),
          Map.entry("transactional.id", List.of()),
          Map.entry("key.serializer", List.of()),
          Map.entry("value.serializer", List.of()),
          Map.entry("key.deserializer", List.of()),
          Map.entry("value.deserializer", List.of()));

  /** Parses an address, refusing options that are not among those known. */
  public static KafkaAddress parse(String address, List<String> known) {
    Matcher parts = FORM.matcher(address);
    if (!parts.matches()) {
      throw new IllegalArgumentException(
          "a Kafka address has the form kafka://HOST:PORT/TOPIC?format=json; a user name and"
              + " password go in a file of client settings, named with config=FILE");
    }
    if (!TOPIC.matcher(parts.group(2)).matches()) {
      throw new IllegalArgumentException(
          "a Kafka topic's name has 1 to 249 letters, digits, dots, dashes and underscores");
    }
    Map<String, String> options = new HashMap<>();
    String query = parts.group(3);
    for (String option :
        (query == null || query.isEmpty()) ? new String[0] : query.split("&", -1)) {
      String[] pair = option.split("=", 2);
      if (pair.length < 2 || !known.contains(isForDecoder(pair[0]) ? "decoder" : pair[0])) {
        throw new IllegalArgumentException(
            ("unknown option%s in the address of topic '%s': it takes %s=... Kafka's own client"
                    + " settings go in the config file")
                .formatted(
                    pair.length < 2 ? "" : " '" + pair[0] + "'",
                    parts.group(2),
                    String.join("=..., ", known)));
      }
      if (options.put(pair[0], pair[1]) != null) {
        throw new IllegalArgumentException("the Kafka address gives " + pair[0] + " twice");
      }
    }
    return new KafkaAddress(parts.group(1), parts.group(2), Map.copyOf(options));
  }

  private static boolean isForDecoder(String name) {
    return name.startsWith(DECODER_PREFIX) || name.startsWith(SECRET_DECODER_PREFIX);
  }

  public Optional<String> option(String name) {
    return Optional.ofNullable(options.get(name));
  }

  public Format format() {
    return Format.named(options.getOrDefault("format", "json"));
  }

  /**
   * The settings whose risk the user accepts. Accepting one gains the use of a topic as it is, and
   * without fsync about 3 ms of a sink's round of 12; other gains were not measured. None is
   * accepted by default, because each can lose or repeat acknowledged records. Accept one if the
   * topic cannot be changed and that loss can be borne. See journal/decisions/kafka-brokers.md and
   * journal/decisions/kafka-publishing.md.
   */
  public Set<String> accepted() {
    return Set.copyOf(
        option("accept").stream().flatMap(names -> Arrays.stream(names.split(","))).toList());
  }

  public long number(String name, long least, long most, long unlessGiven) {
    String text = options.get(name);
    if (text == null) {
      return unlessGiven;
    }
    if (!text.matches("\\d{1,18}") || Long.parseLong(text) < least || Long.parseLong(text) > most) {
      throw new IllegalArgumentException(
          "%s=%s in the address of topic '%s' must be a whole number from %d to %d"
              .formatted(name, text, topic, least, most));
    }
    return Long.parseLong(text);
  }

  /**
   * Reads the file of client settings, if the address names one, and adds the options for the
   * registry and the decoder.
   */
  public KafkaConnection connection() {
    Map<String, String> settings = new TreeMap<>();
    String file = options.get("config");
    if (file != null) {
      settings.putAll(new ClientSettingsFile(file).read());
    }
    refuseOverridden(settings);
    options.forEach(
        (name, value) -> {
          String setting = isForDecoder(name) ? name : RegistrySettings.OF_OPTION.get(name);
          if (setting != null) {
            settings.put(
                setting, URLDecoder.decode(value.replace("+", "%2B"), StandardCharsets.UTF_8));
          }
        });
    return new KafkaConnection(bootstrap, settings);
  }

  private void refuseOverridden(Map<String, String> settings) {
    settings.forEach(
        (name, value) -> {
          List<String> allowed = FIXED.get(name);
          if (allowed != null && !allowed.contains(value.strip().toLowerCase(Locale.ROOT))) {
            throw new IllegalArgumentException(
                "config=%s sets %s, which Takt decides itself%s; remove it"
                    .formatted(
                        options.get("config"),
                        name,
                        allowed.isEmpty() ? "" : " (it is always " + allowed.get(0) + ")"));
          }
        });
    String servers = settings.getOrDefault("bootstrap.servers", bootstrap);
    if (Arrays.stream(servers.split(","))
        .map(server -> server.strip().replaceFirst(".*://", ""))
        .noneMatch(List.of(bootstrap.split(","))::contains)) {
      throw new IllegalArgumentException(
          "config=%s has other bootstrap.servers than the address, whose brokers Takt would use; remove the setting"
              .formatted(options.get("config")));
    }
  }

  /** For a reconnect, whose address may leave out what the submit has fixed, but not change it. */
  public void requireKept(String name, @Nullable Object fixed) {
    if (option(name)
        .filter(given -> fixed == null || !given.equals(fixed.toString()))
        .isPresent()) {
      throw new IllegalArgumentException(
          "the option %s is fixed at the submit, which gave it %s; leave it as it was"
              .formatted(
                  name, fixed == null || fixed.equals("") ? "no value" : "the value " + fixed));
    }
  }
}
