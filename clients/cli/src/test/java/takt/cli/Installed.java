package takt.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.PrintStream;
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

  public static boolean seaweedFs() {
    return isOnPath("weed");
  }

  private static boolean isOnPath(String program) {
    boolean found =
        Stream.of(System.getenv("PATH").split(File.pathSeparator))
            .anyMatch(folder -> Files.isExecutable(Path.of(folder, program)));
    if (!found) {
      // Maven shows only a count of skipped tests, and sends System.err to a file.
      new PrintStream(new FileOutputStream(FileDescriptor.err), true, UTF_8)
          .println("Skipping the tests that need " + program + ": it is not on the PATH.");
    }
    return found;
  }
}
