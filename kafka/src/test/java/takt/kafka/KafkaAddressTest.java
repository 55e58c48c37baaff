package takt.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KafkaAddressTest {
  private static final String SETTINGS = "security.protocol=SSL\r\nssl.key.password=hunter2\r\n";

  @TempDir Path folder;

  private KafkaConnection read(byte[] bytes) throws IOException {
    Path file = Files.write(folder.resolve("client.properties"), bytes);
    return KafkaAddress.parse("kafka://localhost:1/t?config=" + file, List.of("config"))
        .connection();
  }

  @Test
  void noSettingIsLostToTheWayItsFileWasSaved() throws IOException {
    assertThat(read(SETTINGS.getBytes(UTF_8)).settings()).containsEntry("security.protocol", "SSL");
    assertThat(read(("\uFEFF" + SETTINGS).getBytes(UTF_8)).settings())
        .containsEntry("security.protocol", "SSL");
    Map.of(
            "SECURITY_PROTOCOL=SSL", "write security.protocol",
            "sasl.mechanisms=PLAIN", "needs sasl.mechanism",
            "sasl.jaas.config='hunter2'", "quotes around",
            "[hunter2]", "NAME=VALUE")
        .forEach(
            (line, why) ->
                assertThatThrownBy(() -> read(line.getBytes(UTF_8)))
                    .hasMessageContaining(why)
                    .hasMessageNotContaining("hunter2"));
    assertThatThrownBy(() -> read(SETTINGS.getBytes(StandardCharsets.UTF_16)))
        .hasMessageContaining("not UTF-8");
  }
}
