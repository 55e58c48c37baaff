package takt.platform;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The file in which the JVM describes its crash, before it ends. Reading it needs no pause of the
 * JVM, which a crashed thread may never join.
 *
 * @param staleMs the time of a file that an earlier process with this id has left, or 0
 */
record CrashReport(File file, long staleMs) {
  private static final String FLAG = "-XX:ErrorFile=";
  private static final Pattern THREAD =
      Pattern.compile("\nCurrent thread (?:.*JavaThread \"(.*)\")?.*\n");

  static CrashReport ofThisProcess() {
    String name = (new File(".").canWrite() ? "" : "/tmp/") + "hs_err_pid%p.log";
    for (String flag : ManagementFactory.getRuntimeMXBean().getInputArguments()) {
      name = flag.startsWith(FLAG) ? flag.substring(FLAG.length()) : name;
    }
    File file = new File(name.replace("%p", Long.toString(ProcessHandle.current().pid())));
    return new CrashReport(file.getAbsoluteFile(), file.lastModified());
  }

  /** Those with the name of the one that has crashed. Null until the report tells. */
  @Nullable List<Thread> threads() {
    if (file.lastModified() == staleMs) {
      return null;
    }
    try {
      Matcher line = THREAD.matcher(new String(Files.readAllBytes(file.toPath()), UTF_8));
      return line.find() ? named(line.group(1)) : null;
    } catch (IOException unreadable) {
      return null;
    }
  }

  private static List<Thread> named(@Nullable String name) {
    ThreadGroup root = Thread.currentThread().getThreadGroup();
    while (root.getParent() != null) {
      root = root.getParent();
    }
    Thread[] all = new Thread[2 * root.activeCount()];
    List<Thread> found = new ArrayList<>();
    for (int i = root.enumerate(all) - 1; i >= 0; i--) {
      if (all[i].getName().equals(name)) {
        found.add(all[i]);
      }
    }
    return found;
  }
}
