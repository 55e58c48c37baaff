package takt.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** What a real JVM makes of the flags that the start script gives it. */
class StartScriptTest {
  @TempDir Path home;

  @Test
  void theHeapOfALoadGrowsOnlyAsItMustUpToHalfOfTheMemory() throws IOException {
    assertThat(finalFlagsOf("load"))
        .containsPattern("UseG1GC += true ")
        .containsPattern("G1ExpandByPercentOfAvailable += 0 ")
        .containsPattern("MaxGCPauseMillis += 20 ")
        .containsPattern("MaxRAMPercentage += 50[.,]0+ ");
  }

  @ParameterizedTest
  @CsvSource({
    "JAVA_TOOL_OPTIONS, G1, status, Serial",
    "JAVA_TOOL_OPTIONS, Serial, load, G1",
    "JDK_JAVA_OPTIONS, G1, replay, Parallel",
    "_JAVA_OPTIONS, G1, status, G1",
    "TAKT_JAVA_OPTS, Parallel, load, Parallel"
  })
  void aCollectorInTheEnvironmentKeepsNoCommandFromStarting(
      String variable, String given, String command, String used) throws IOException {
    assertThat(finalFlagsOf(command, Map.of(variable, "-XX:+Use" + given + "GC")))
        .containsPattern(" Use" + used + "GC += true ");
  }

  @ParameterizedTest
  @EnumSource
  void norANode(Role role) throws IOException {
    List<String> command = new ArrayList<>(JvmFlags.of(role, 2, 0.01));
    command.add(0, Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-XX:+PrintFlagsFinal", "-version"));
    ProcessBuilder start = new ProcessBuilder(command);
    start.environment().put("JAVA_TOOL_OPTIONS", "-XX:+UseParallelGC");

    assertThat(printedBy(start)).containsPattern("UseG1GC += true ");
  }

  private String finalFlagsOf(String command) throws IOException {
    return finalFlagsOf(command, Map.of());
  }

  private String finalFlagsOf(String command, Map<String, String> variables) throws IOException {
    Path script = install("../../dist/src/main/bin/takt", "bin/takt");
    install("src/main/resources/takt/server/node/jvm.options", "lib/jvm.options");
    ProcessBuilder start = new ProcessBuilder("sh", script.toString(), command);
    start.environment().put("JAVA_HOME", System.getProperty("java.home"));
    start.environment().put("TAKT_JAVA_OPTS", "-XX:+PrintFlagsFinal -version");
    variables.forEach(
        (name, flags) -> start.environment().merge(name, flags, (old, more) -> more + " " + old));
    return printedBy(start);
  }

  private static String printedBy(ProcessBuilder start) throws IOException {
    Process jvm = start.redirectErrorStream(true).start();
    String printed = new String(jvm.getInputStream().readAllBytes(), UTF_8);
    assertThat(jvm.onExit().join().exitValue()).as(printed).isZero();
    return printed;
  }

  private Path install(String source, String target) throws IOException {
    Path file = home.resolve(target);
    Files.createDirectories(file.getParent());
    return Files.copy(Path.of(source), file);
  }
}
