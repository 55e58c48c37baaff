package takt.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OneCoreCompilingTest {
  @TempDir Path dir;

  @Test
  void aJvmOfOneCoreTakesTheFlagsAndTheDirective() throws Exception {
    Path folder = Files.createDirectory(dir.resolve("with a space"));
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(OneCoreCompiling.FLAGS);
    command.addAll(List.of("-cp", System.getProperty("java.class.path")));
    command.addAll(List.of(Directing.class.getName(), folder.resolve("file").toString()));

    Process jvm = new ProcessBuilder(command).redirectErrorStream(true).start();

    assertThat(jvm.getInputStream()).asString(UTF_8).contains("1 compiler directives added");
    assertThat(jvm.waitFor()).isZero();
    assertThat(folder).isEmptyDirectory();
  }

  static final class Directing {
    private Directing() {}

    public static void main(String[] args) {
      System.out.println(OneCoreCompiling.direct(Path.of(args[0])));
    }
  }
}
