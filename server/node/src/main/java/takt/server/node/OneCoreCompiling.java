package takt.server.node;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import javax.management.JMException;
import javax.management.ObjectName;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.platform.Compilers;

/**
 * When a worker compiles its code if its process has only one core. The JVM's habits assume a spare
 * one. See journal/decisions/compiling-on-one-core.md.
 */
final class OneCoreCompiling {
  /**
   * The quick compiler takes a method after 30 calls in place of 200, since much of the engine runs
   * once a batch. The optimizing one inlines no large method that it has compiled already, which
   * halves its work, and costs a full lane about a tenth of its speed.
   */
  static final List<String> FLAGS =
      List.of(
          "-XX:Tier0InvokeNotifyFreqLog=5",
          "-XX:Tier3InvocationThreshold=30",
          "-XX:Tier3MinInvocationThreshold=16",
          "-XX:Tier3CompileThreshold=500",
          "-XX:Tier3BackEdgeThreshold=10000",
          "-XX:InlineSmallCode=600");

  /** At this priority the optimizing compiler still gets a tenth of a full core. */
  static final int NICE = 7;

  private static final Logger LOG = LoggerFactory.getLogger(OneCoreCompiling.class);
  private static final String WAIT_FOR_THE_QUICK_COMPILER =
      "[{match: \"*.*\", c1: {BackgroundCompilation: false}}]";

  private OneCoreCompiling() {}

  static boolean applies() {
    return Runtime.getRuntime().availableProcessors() == 1;
  }

  /** Whether {@link #lowerOptimizer} works here, so that no flag has to lower both compilers. */
  static boolean lowersOptimizer() {
    return applies() && Compilers.canLowerOptimizer();
  }

  static void lowerOptimizer() {
    if (lowersOptimizer()) {
      Compilers.lowerOptimizer(NICE);
    }
  }

  /**
   * Has a thread wait for the quick compiler from now on. One that went on in the interpreter would
   * take the very core that the compiler needs. No flag does that for only one of the compilers.
   * Blocks.
   *
   * @param dir where a file may lie for a moment
   */
  static void begin(Path dir) {
    if (applies()) {
      direct(dir.resolve("compiler-directive.json"));
    }
  }

  /** Returns the JVM's answer, which is empty if it could not be asked. */
  static String direct(Path file) {
    try {
      Files.writeString(file, WAIT_FOR_THE_QUICK_COMPILER);
      try {
        return String.valueOf(
            ManagementFactory.getPlatformMBeanServer()
                .invoke(
                    new ObjectName("com.sun.management:type=DiagnosticCommand"),
                    "compilerDirectivesAdd",
                    new Object[] {new String[] {'"' + file.toString() + '"'}},
                    new String[] {String[].class.getName()}));
      } finally {
        Files.delete(file);
      }
    } catch (IOException | JMException | RuntimeException e) {
      LOG.warn("The compilers keep their habits, so a job may start slowly: {}", e.toString());
      return "";
    }
  }
}
