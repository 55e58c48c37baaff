package takt.kafka;

import java.security.KeyStore;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLEngine;
import org.apache.kafka.common.security.auth.SslEngineFactory;
import org.apache.kafka.common.security.ssl.DefaultSslEngineFactory;

/**
 * Gives all of a process's clients with the same TLS settings one context. Kafka would make one for
 * each, which costs more than all else in a client's set-up, and lets none resume another's
 * session. A client that is made after a store's file has changed gets a new context.
 */
public final class SharedTls implements SslEngineFactory {
  /** Beyond so many, all are forgotten. Clients keep the one that they have. */
  private static final int MOST_CONTEXTS = 64;

  private static final Map<Map<String, Object>, SslEngineFactory> BY_SETTINGS =
      new ConcurrentHashMap<>();

  private SslEngineFactory shared = new DefaultSslEngineFactory();

  @Override
  public void configure(Map<String, ?> all) {
    Map<String, Object> settings = new HashMap<>(all);
    settings
        .keySet()
        .removeIf(name -> !name.startsWith("ssl.") && !name.equals("security.providers"));
    if (BY_SETTINGS.size() > MOST_CONTEXTS) {
      BY_SETTINGS.clear();
    }
    shared =
        BY_SETTINGS.compute(
            settings,
            (same, known) -> known == null || known.shouldBeRebuilt(same) ? make(same) : known);
  }

  private static SslEngineFactory make(Map<String, Object> settings) {
    SslEngineFactory made = new DefaultSslEngineFactory();
    made.configure(settings);
    return made;
  }

  @Override
  public SSLEngine createClientSslEngine(String host, int port, String identification) {
    return shared.createClientSslEngine(host, port, identification);
  }

  @Override
  public SSLEngine createServerSslEngine(String host, int port) {
    return shared.createServerSslEngine(host, port);
  }

  /** Only brokers change their settings. */
  @Override
  public boolean shouldBeRebuilt(Map<String, Object> next) {
    return false;
  }

  @Override
  public Set<String> reconfigurableConfigs() {
    return Set.of();
  }

  @Override
  public KeyStore keystore() {
    return shared.keystore();
  }

  @Override
  public KeyStore truststore() {
    return shared.truststore();
  }

  /** A context holds nothing but memory. */
  @Override
  public void close() {}
}
