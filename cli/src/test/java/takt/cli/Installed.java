package takt.cli;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Conditions for tests that need a program which a machine may lack. */
public final class Installed {
  private Installed() {}

  public static boolean chromium() {
    return isOnPath("chromium");
  }

  public static boolean kcat() {
    return isOnPath("kcat");
  }

  private static boolean isOnPath(String program) {
    boolean found =
        Stream.of(System.getenv("PATH").split(File.pathSeparator))
            .anyMatch(folder -> Files.isExecutable(Path.of(folder, program)));
    if (!found) {
      // Maven's console shows only a count of skipped tests, so the reason is printed here.
      System.err.println("Skipping the tests that need " + program + ": it is not on the PATH.");
    }
    return found;
  }
}
