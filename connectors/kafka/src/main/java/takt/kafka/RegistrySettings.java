package takt.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URI;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.security.ssl.DefaultSslEngineFactory;
import org.jspecify.annotations.Nullable;
import takt.connectors.registry.Registry;

/** How to reach a schema registry, in the client settings that Confluent's serializers read. */
public record RegistrySettings(KafkaConnection connection) {
  private static final String PREFIX = "schema.registry.";
  private static final String URL = PREFIX + "url";

  private static final Pattern SERVER = Pattern.compile("https?://[\\w.:\\[\\]-]+(/[\\w./~%-]*)?");

  /** The settings that an address can give as options. */
  static final Map<String, String> OF_OPTION = Map.of("registry", URL);

  public Registry registry() {
    return new Registry(servers(), authorization(), tls());
  }

  /** See {@link Registry#address}. It needs none of the files that the settings name. */
  public String address() {
    return new Registry(servers(), null, null).address();
  }

  private List<URI> servers() {
    String urls = setting(URL);
    if (urls.isEmpty()) {
      throw new IllegalArgumentException(
          "Avro and Protobuf need a schema registry; add registry=URL to the address");
    }
    List<String> servers =
        Arrays.stream(urls.split(",")).map(url -> url.strip().replaceFirst("/+$", "")).toList();
    if (servers.isEmpty() || !servers.stream().allMatch(SERVER.asMatchPredicate())) {
      throw new IllegalArgumentException(
          "a registry's address has the form https://HOST:PORT; a login goes in the config file, as basic.auth.user.info=USER:PASSWORD");
    }
    return servers.stream().map(URI::create).toList();
  }

  private @Nullable String authorization() {
    String login = login("basic.auth.user.info");
    String token = login("bearer.auth.token");
    if (!token.matches("[!-~]*")) {
      throw new IllegalArgumentException(
          "bearer.auth.token has a space or a character that is not ASCII");
    }
    if (!login.isEmpty()) {
      return "Basic " + Base64.getEncoder().encodeToString(login.getBytes(UTF_8));
    }
    return token.isEmpty() ? null : "Bearer " + token;
  }

  private String login(String name) {
    return setting(PREFIX + name).isEmpty() ? setting(name) : setting(PREFIX + name);
  }

  /** Null for the JVM's own trust. */
  private @Nullable SSLContext tls() {
    Map<String, Object> given =
        new AbstractConfig(new ConfigDef(), connection.settings(), false)
            .originalsWithPrefix(PREFIX);
    if (given.keySet().stream().noneMatch(name -> name.startsWith("ssl."))) {
      return null;
    }
    try (DefaultSslEngineFactory factory = new DefaultSslEngineFactory()) {
      factory.configure(
          new AbstractConfig(new ConfigDef().withClientSslSupport(), given, false).values());
      return factory.sslContext();
    } catch (KafkaException e) {
      throw new IllegalArgumentException(
          "cannot load the stores that "
              + PREFIX
              + "ssl.* name; check their paths, types and passwords");
    }
  }

  private String setting(String name) {
    return connection.settings().getOrDefault(name, "").strip();
  }
}
