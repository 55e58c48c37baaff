package takt.platform;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TraceFileTest {
  private static final String LONG = "x".repeat(TraceFile.WRITE_CHARS);

  @Test
  void aFullFileReplacesTheOneBefore(@TempDir Path dir) throws IOException {
    TraceFile trace = new TraceFile(dir.resolve("trace"), 2L * LONG.length(), Runnable::run);
    for (int line = 1; line <= 5; line++) {
      trace.accept(line + LONG);
    }
    assertThat(Files.readAllLines(dir.resolve("trace.1"))).containsExactly(3 + LONG, 4 + LONG);
    assertThat(Files.readAllLines(dir.resolve("trace"))).containsExactly(5 + LONG);
  }

  @Test
  void aStalledDiskCostsWholeLinesAndBoundedMemory(@TempDir Path dir) throws IOException {
    List<Runnable> writes = new ArrayList<>();
    TraceFile trace = new TraceFile(dir.resolve("trace"), Long.MAX_VALUE, writes::add);
    for (int line = 0; line < 1000; line++) {
      trace.accept(LONG);
    }
    assertThat(writes).hasSize(1);
    writes.get(0).run();
    assertThat(Files.readAllLines(dir.resolve("trace"))).hasSize(512).containsOnly(LONG);
  }

  @Test
  void itGoesOnAfterAFailedWrite(@TempDir Path dir) throws IOException {
    Path file = dir.resolve("missing/trace");
    TraceFile trace = new TraceFile(file, Long.MAX_VALUE, Runnable::run);
    trace.accept("lost" + LONG);
    Files.createDirectory(dir.resolve("missing"));
    trace.accept(LONG);
    assertThat(Files.readAllLines(file)).containsExactly(LONG);
  }
}
