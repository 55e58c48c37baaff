package takt.platform;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * A control group's limit on CPU time, as a container has. The JVM counts it among its processors,
 * but does not tell it from a set of cores. A process that uses up its quota is stopped whole for
 * the rest of the period, usually 100 ms, however many cores are idle.
 */
final class CpuQuota {
  private CpuQuota() {}

  /**
   * Whether this process may run on more cores than it has time for.
   *
   * @param root holds {@code proc} and {@code sys}
   */
  static boolean canRunOut(Path root) {
    try {
      return inCores(root) < allowedCores(root);
    } catch (IOException | RuntimeException notLinux) {
      return false;
    }
  }

  /** For how many cores this process has time; infinite without a quota. */
  static double inCores(Path root) {
    double least = Double.POSITIVE_INFINITY;
    try {
      for (String line : Files.readAllLines(root.resolve("proc/self/cgroup"))) {
        String[] parts = line.split(":", 3);
        boolean unified = parts[1].isEmpty();
        if (unified || List.of(parts[1].split(",", -1)).contains("cpu")) {
          Path top = root.resolve(unified ? "sys/fs/cgroup" : "sys/fs/cgroup/cpu");
          // Any group above can set the limit, and a container may see its own group as the top.
          Path own = top.resolve("." + parts[2]).normalize();
          for (Path group = own;
              group != null && group.startsWith(top);
              group = group.getParent()) {
            least = Math.min(least, quotaInCores(group));
          }
        }
      }
      return least;
    } catch (IOException | RuntimeException notLinux) {
      return least;
    }
  }

  private static int allowedCores(Path root) throws IOException {
    String mask =
        Files.readAllLines(root.resolve("proc/self/status")).stream()
            .filter(line -> line.startsWith("Cpus_allowed:"))
            .findFirst()
            .orElseThrow();
    return new BigInteger(mask.replaceAll(".*:|[\\s,]", ""), 16).bitCount();
  }

  private static double quotaInCores(Path group) throws IOException {
    Path both = group.resolve("cpu.max");
    Path quota = group.resolve("cpu.cfs_quota_us");
    String text = "max";
    if (Files.exists(both)) {
      text = Files.readString(both);
    } else if (Files.exists(quota)) {
      text = Files.readString(quota) + Files.readString(group.resolve("cpu.cfs_period_us"));
    }
    String[] micros = text.split("\\s+", -1);
    return micros[0].matches("\\d+")
        ? Double.parseDouble(micros[0]) / Double.parseDouble(micros[1])
        : Double.POSITIVE_INFINITY;
  }
}
