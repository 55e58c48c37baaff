package takt.platform;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import takt.platform.ClusterSettings.Transport;

class AccessTest {
  private static final String VERSION_1 =
      """
      format=1
      metastore=a:7400,b:7400,[::1]:7400/shop
      own-zookeeper=false
      replicas=2
      transport=plain
      """;
  private static final ClusterSettings SETTINGS =
      new ClusterSettings("a:7400,b:7400,[::1]:7400/shop", 2, Transport.PLAIN);

  @TempDir Path dir;

  @Test
  void settingsOfVersionOneAreWrittenAndRead() throws Exception {
    Access access = Access.create(dir, SETTINGS, List.of());
    assertThat(dir.resolve(ClusterSettings.FILE)).hasContent(VERSION_1);
    assertThat(access.settings()).isEqualTo(SETTINGS);
    assertThat(access.settings().root()).isEqualTo("/shop");
    assertThat(access.settings().members()).last().isEqualTo(new HostAndPort("::1", 7400));
  }

  @Test
  void aLaterFormatOrAMisspeltSettingIsRefusedByName() throws Exception {
    Access.create(dir, SETTINGS, List.of());
    Path file = dir.resolve(ClusterSettings.FILE);
    Files.writeString(file, VERSION_1.replace("format=1", "format=2"));
    assertThatThrownBy(() -> Access.open(dir)).hasMessageContainingAll(file.toString(), "'2'");
    Files.writeString(file, VERSION_1 + "replica=1\n");
    assertThatThrownBy(() -> Access.open(dir)).hasMessageContaining("'replica'");
  }

  @Test
  void theSecretIsPrivateAndNeverReplaced() throws Exception {
    Access access = Access.create(dir, SETTINGS, List.of());
    assertThat(Files.getPosixFilePermissions(dir.resolve("secret")))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    assertThat(access.toString()).doesNotContain(access.secret().token());
    assertThatThrownBy(() -> Access.create(dir, SETTINGS, List.of()))
        .hasMessageContaining("already holds a cluster");
  }

  @Test
  void anAddressListNeedsTheSecretFromTheEnvironment() {
    String token = Access.create(dir, SETTINGS, List.of()).secret().token();
    assertThatThrownBy(() -> Access.resolve("c:1,d:2", Map.of())).hasMessageContaining("TAKT_KEYS");
    for (var environment : List.of(Map.of("TAKT_KEYS", "" + dir), Map.of("TAKT_SECRET", token))) {
      Access access = Access.resolve("c:1,d:2", environment);
      assertThat(access.metastore()).isEqualTo("c:1,d:2");
      assertThat(access.secret().matchesToken(token)).isTrue();
    }
  }

  @Test
  void filesThatWereSavedAgainReadTheSameOrAreNamed() throws Exception {
    Access made = Access.create(dir, new ClusterSettings("a:7400", 1, Transport.TLS), List.of());
    Path secret = dir.resolve(Access.SECRET_FILE);
    Files.writeString(secret, "\uFEFF" + made.secret().token() + "\r\n");
    Path settings = dir.resolve(ClusterSettings.FILE);
    Files.writeString(settings, Files.readString(settings).replace("=tls", "=TLS"));
    assertThat(Access.open(dir).secret().token()).isEqualTo(made.secret().token());
    assertThat(Access.open(dir).settings()).isEqualTo(made.settings());
    Path authority = dir.resolve(Tls.AUTHORITY_FILE);
    Files.writeString(authority, Files.readString(authority).replaceAll("\\R", " \n"));
    assertThatThrownBy(() -> Access.open(dir)).hasMessageContainingAll("ca.pem", "spaces");
  }
}
