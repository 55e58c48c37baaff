package takt.cli.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import takt.cli.Main;

class DumpTest {
  private static final String FIELDS =
      "txn_id,time_ms,card,merchant,amount_cents,mcc,country,channel";

  private final StringWriter errors = new StringWriter();

  private List<String> run(String... args) {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    assertThat(Main.commandLine(out, args).setErr(new PrintWriter(errors)).execute(args)).isZero();
    return out.toString(UTF_8).lines().toList();
  }

  @Test
  void filesAreDumpedInTheOrderAJobTakesThem(@TempDir Path folder) throws IOException {
    Files.writeString(
        folder.resolve("a.csv"), FIELDS + ",label\n1,2,3,4,5,6,7,8,1\n1,x,3,4,5,6,7,8,1\n");
    Files.writeString(folder.resolve("b.csv"), FIELDS + "\n9,2,-3,4,5,6,7,0\n");
    assertThat(run("log", "dump", "files:" + folder + "?records=1"))
        .containsExactly(
            "batch,partition,offset," + FIELDS + ",label",
            "0,0,0,1,2,3,4,5,6,7,8,1",
            "0,1,0,9,2,-3,4,5,6,7,0,",
            "1,0,1,,,,,,,,,");
    assertThat(errors.toString()).contains("partition 0, offset 1: time_ms: 'x' is not a whole");
  }

  @Test
  void aPacedLogIsDumpedAtOnceAcrossAYearOfSilence() {
    String profile =
        """
        {"seed":1,"partitions":1,"phases":[{"seconds":0.001,"rate":1000},
          {"seconds":31536000,"rate":0},{"seconds":0.001,"rate":1000}]}""";
    assertThat(run("log", "dump", "synthetic:" + profile, "--batch", "1ms"))
        .extracting(line -> line.split(",", 2)[0])
        .containsExactly("batch", "0", "31536000001");
  }
}
