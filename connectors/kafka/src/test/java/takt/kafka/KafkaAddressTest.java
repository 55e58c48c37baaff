package takt.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.security.plain.PlainLoginModule;
import org.assertj.core.util.Throwables;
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
  void noPieceOfAPasswordShowsInAnError() {
    String login = "sasl.jaas.config=" + PlainLoginModule.class.getName() + " required password=";
    for (String lines :
        List.of(
            login + "\"x7\"Tangerine42@q\";",
            login + "x7@Tangerine42!q;",
            login + "\"x7\";Tangerine42 Tangerine42@q\";",
            "request.timeout.ms=5\\\nssl.key.password=Tangerine42",
            "ssl.protocol=TLS\\\nssl.key.password=Tangerine42")) {
      byte[] file =
          ("security.protocol=SASL_SSL\nsasl.mechanism=PLAIN\n" + login + "a;\n" + lines)
              .getBytes(UTF_8);
      Throwable error = catchThrowable(() -> read(file).admin().close());
      assertThat(Throwables.getStackTrace(error)).as(lines).doesNotContain("Tangerine");
    }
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
