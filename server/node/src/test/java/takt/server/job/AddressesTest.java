package takt.server.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AddressesTest {
  @ParameterizedTest
  @CsvSource({
    "files:in?records=5, /home, files:/home/in?records=5",
    "files:/data, /home, files:/data",
    "files:in, /what?, files:/what?/in?",
    "synthetic:../p.json, /home/me, synthetic:/home/me/../p.json",
    "synthetic:{}?paced=false, /home, synthetic:{}?paced=false",
    "kafka://host:9092/topic, /home, kafka://host:9092/topic",
    "kafka://h:1/t?config=k.properties&format=csv, /$1, kafka://h:1/t?config=/$1/k.properties&format=csv",
    "files:, /home, files:",
    "store, /home, store"
  })
  void onlyARelativePathIsResolved(String address, String workingDirectory, String expected) {
    assertThat(Addresses.absolute(address, Path.of(workingDirectory))).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "db://me:hunter2@host/table, db://host/table",
    "db://host/table?password=hunter2, db://host/table",
    "db://me:hunter?2@host/table, db:",
    "db://me:hun@ter?2@host/table, db:",
    "files:/data?records=5, files:/data?records=5"
  })
  void aLabelHoldsNoPassword(String address, String expected) {
    assertThat(Addresses.label(address)).isEqualTo(expected);
  }
}
