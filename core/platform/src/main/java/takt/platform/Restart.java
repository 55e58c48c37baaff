package takt.platform;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Replaces a node's process by a new one with the same command line. */
public final class Restart {
  private static final Logger LOG = LoggerFactory.getLogger(Restart.class);

  /** The pipe ends with this process, and so do its ports and the lock on its folder. */
  private static final String AFTER_EXIT = "read -r _; exec \"$@\"";

  private static boolean allowed;
  private static @Nullable Path pidFile;

  /** Kept, so that its pipe stays open. */
  private static @Nullable Process next;

  private Restart() {}

  /**
   * Says that this process is one node and nothing else.
   *
   * @param file gets the id of the new process
   */
  public static synchronized void allow(@Nullable Path file) {
    allowed = true;
    pidFile = file;
  }

  static synchronized void now(String why) {
    if (allowed) {
      RealWorld.halt(new SetupException(why + startNext()));
    }
    LOG.error("A thread is lost: {}", why);
  }

  /** For a process that is about to end by itself. */
  static synchronized void afterEnd(String why) {
    if (allowed) {
      LOG.error("Stopping: {}{}", why, startNext());
    }
  }

  /** Returns the end of a sentence that says what came of it. */
  private static String startNext() {
    if (next != null) {
      return "";
    }
    try {
      // The JDK cuts a long command line short.
      String line =
          Files.readString(
              Path.of("/proc/self/cmdline"),
              Charset.forName(System.getProperty("native.encoding")));
      List<String> command = new ArrayList<>(List.of("sh", "-c", AFTER_EXIT, "sh"));
      command.addAll(List.of(line.split("\0")));
      next =
          new ProcessBuilder(command)
              .inheritIO()
              .redirectInput(ProcessBuilder.Redirect.PIPE)
              .start();
      if (pidFile != null) {
        Files.writeString(pidFile, next.pid() + "\n");
      }
      return "; the node starts anew as process " + next.pid();
    } catch (IOException e) {
      return "; the node cannot start anew by itself: " + e;
    }
  }
}
