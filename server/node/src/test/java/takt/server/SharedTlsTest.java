package takt.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.security.KeyStore;
import java.util.List;
import org.apache.kafka.common.config.ConfigDef;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import takt.kafka.SharedTls;
import takt.kafka.practice.PracticeBrokers;
import takt.platform.Access;
import takt.platform.ClusterSettings;
import takt.platform.Tls;

/** It is in this module for the certificates. */
class SharedTlsTest {
  @Test
  void clientsShareAContextUntilACertificatesFileChanges(@TempDir Path dir) throws IOException {
    ClusterSettings settings = new ClusterSettings("127.0.0.1:1", 3, ClusterSettings.Transport.TLS);
    Tls tls = Access.create(dir.resolve("keys"), settings, List.of()).tls().orElseThrow();
    KeyStore first = keysOfANewClient(tls);

    assertThat(keysOfANewClient(tls)).isSameAs(first);
    Files.setLastModifiedTime(tls.identity(), FileTime.fromMillis(1000));
    assertThat(keysOfANewClient(tls)).isNotSameAs(first);
  }

  private static KeyStore keysOfANewClient(Tls tls) {
    try (SharedTls client = new SharedTls()) {
      client.configure(
          new ConfigDef()
              .withClientSslSupport()
              .parse(PracticeBrokers.tls(tls.authority(), tls.identity())));
      return client.keystore();
    }
  }
}
