package takt.platform;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** The JVM's compiler threads, as Linux shows them. */
public final class Compilers {
  private Compilers() {}

  /** Whether one of them runs or waits for a core. False on other systems. */
  public static boolean areBusy() {
    return areBusy(Path.of("/proc/self/task"));
  }

  static boolean areBusy(Path tasks) {
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(tasks)) {
      for (Path thread : threads) {
        if (isBusyCompiler(thread)) {
          return true;
        }
      }
      return false;
    } catch (IOException e) {
      return false;
    }
  }

  private static boolean isBusyCompiler(Path thread) {
    try {
      // Linux cuts a thread's name at 15 characters. Its state follows.
      return Files.readString(thread.resolve("stat"), StandardCharsets.ISO_8859_1)
          .contains(" CompilerThre) R ");
    } catch (IOException e) {
      return false; // The thread has ended.
    }
  }
}
