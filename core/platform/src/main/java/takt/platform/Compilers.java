package takt.platform;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The JVM's compiler threads, as Linux shows them. */
public final class Compilers {
  private static final Logger LOG = LoggerFactory.getLogger(Compilers.class);
  private static final Path TASKS = Path.of("/proc/self/task");
  private static final Path RENICE = Path.of("/usr/bin/renice");

  private Compilers() {}

  /** Whether one of them runs or waits for a core. False on other systems. */
  public static boolean areBusy() {
    return areBusy(TASKS);
  }

  /** The time that they have taken so far, with their waits for a core. */
  static long totalMs() {
    CompilationMXBean compilers = ManagementFactory.getCompilationMXBean();
    return compilers == null ? 0 : compilers.getTotalCompilationTime();
  }

  static boolean areBusy(Path tasks) {
    return !threads(tasks, " CompilerThre) R ").isEmpty();
  }

  /** Whether {@link #lowerOptimizer} has what it needs. */
  public static boolean canLowerOptimizer() {
    return Files.isExecutable(RENICE) && Files.isDirectory(TASKS);
  }

  /**
   * Gives the optimizing compiler a low priority. The JVM's own flag would lower the quick compiler
   * too, which batches wait for.
   */
  public static void lowerOptimizer(int nice) {
    for (String id : threads(TASKS, "(C2 CompilerThre)")) {
      try {
        new ProcessBuilder(RENICE.toString(), "-n", String.valueOf(nice), "-p", id)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
      } catch (IOException e) {
        LOG.warn("The compiler keeps its priority, and may delay batches: {}", e.toString());
      }
    }
  }

  /** The ids of those with this text in their status. Linux cuts a name at 15 characters. */
  private static List<String> threads(Path tasks, String text) {
    try (Stream<Path> all = Files.list(tasks)) {
      return all.filter(thread -> status(thread).contains(text))
          .map(thread -> String.valueOf(thread.getFileName()))
          .toList();
    } catch (IOException | UncheckedIOException e) {
      return List.of();
    }
  }

  private static String status(Path thread) {
    try {
      return Files.readString(thread.resolve("stat"), StandardCharsets.ISO_8859_1);
    } catch (IOException e) {
      return ""; // The thread has ended.
    }
  }
}
