package takt.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.OutputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;

class HelpTest {
  private static String shown(int exit, String... words) {
    String[] args = Main.withHelpAsOption(words);
    StringWriter text = new StringWriter();
    PrintWriter to = new PrintWriter(text);
    var command = Main.commandLine(OutputStream.nullOutputStream(), args).setOut(to).setErr(to);
    assertThat(command.execute(args)).as(text.toString()).isEqualTo(exit);
    return text.toString();
  }

  @Test
  void helpIsShownHoweverItIsAskedFor() {
    assertThat(shown(0, "--help")).contains("demo", "submit", "chaos");
    assertThat(shown(2)).contains("demo", "submit", "chaos");
    assertThat(shown(0, "help", "cluster", "up")).contains("--workers");
    assertThat(shown(2, "clustr")).contains("Did you mean: takt cluster");
  }
}
