package takt.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Sizes a node's JVM to its machine. Memory sizes are limits: a node takes what it needs. */
public final class JvmFlags {
  /**
   * For glibc, whose habit is to give freed buffers back to the system at once. A worker would take
   * them again a moment later, at the price of a fault for each page. {@link Tidier} gives them
   * back instead. The start script has the same.
   */
  public static final String MALLOC_TUNABLES =
      "glibc.malloc.arena_max=4:glibc.malloc.mmap_threshold=33554432"
          + ":glibc.malloc.top_pad=67108864:glibc.malloc.trim_threshold=1099511627776";

  private static final long LEAST_SHARE_MB = 768;

  /** Above this the JVM's references double in size. */
  private static final long MOST_HEAP_MB = 31 << 10;

  private static final long LEAST_YOUNG_MB_A_CORE = 24;

  /**
   * Each hop of a shuffle waits for any worker that is paused, and reading or publishing Kafka
   * makes garbage. So a worker collects seldom if it has the memory, or is one of hundreds with one
   * core.
   */
  private static final long AMPLE_YOUNG_MB_A_CORE = 192;

  private static final Pattern MAX_HEAP = Pattern.compile("-Xmx([0-9]{1,15})([kmgtKMGT]?)");

  private JvmFlags() {}

  /**
   * Prints the flags for the start script, whose arguments these are: {@code node ROLE ...}. A
   * worker with {@code --cores} gets that share of the machine's memory.
   */
  public static void main(String[] args) {
    int all = Runtime.getRuntime().availableProcessors();
    String line = String.join(" ", args);
    String given = line.replaceFirst(".* --cores[ =]([1-9][0-9]{0,3})( .*)?", "$1");
    int cores = given.equals(line) ? all : Integer.parseInt(given);
    for (Role role : Role.values()) {
      if (args.length > 1 && args[1].equals(role.toString())) {
        System.out.println(String.join(" ", of(role, cores, Math.min(1, (double) cores / all))));
      }
    }
  }

  /** The flags that every JVM of Takt's needs. */
  public static List<String> common() {
    try (InputStream in = JvmFlags.class.getResourceAsStream("jvm.options")) {
      String text = new String(Objects.requireNonNull(in).readAllBytes(), UTF_8);
      return text.lines().filter(line -> line.startsWith("-")).toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * The flags for a role.
   *
   * @param cores how many a worker computes on
   * @param share of the machine's memory that falls to a worker
   */
  public static List<String> of(Role role, int cores, double share) {
    List<String> flags = new ArrayList<>();
    if (role == Role.METASTORE || role == Role.KAFKA) {
      flags.add(
          "-XX:+ExitOnOutOfMemoryError"); // The others run users' code, and outlive its errors.
    }
    if (role == Role.WORKER || role == Role.COORDINATOR) {
      // The other threads go on meanwhile, and have a job failed whose code has crashed. The start
      // script would split the flag at a space.
      flags.add("-XX:OnError=sleep${IFS}2");
    }
    flags.addAll(
        switch (role) {
          case WORKER -> worker(cores, share);
          // Its work is waiting for disks and sockets, so it does not repay the slow compiler.
          // ZooKeeper keeps its last writes until they are old, and every commit would wait for a
          // collector that stops to clear them.
          case METASTORE ->
              shortPauses(
                  1,
                  "-XX:TieredStopAtLevel=1",
                  "-Xms128m",
                  "-Xmx1g",
                  "-Xmn24m",
                  "-XX:MaxTenuringThreshold=1");
          case COORDINATOR -> shortPauses(2, "-Xms64m", "-Xmx2g");
          case KAFKA -> shortPauses(2, "-Xms256m", "-Xmx2g");
        });
    return flags;
  }

  /**
   * State is on the heap, in slabs that G1 never moves. Messages and kept shuffle buffers are off
   * it.
   */
  private static List<String> worker(int cores, double share) {
    long machineMb =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;
    long ownMb = Math.max(LEAST_SHARE_MB, (long) (machineMb * 0.8 * share));
    long heapMb = Math.min(MOST_HEAP_MB, ownMb * 3 / 4);
    long youngMb = youngMb(heapMb(System.getenv("TAKT_JAVA_OPTS"), heapMb), cores);
    List<String> flags =
        shortPauses(
            Math.min(cores, 8),
            "-Xms" + 3 * youngMb + "m",
            "-Xmx" + heapMb + "m",
            // Left alone, G1 spreads garbage over gigabytes, and pays to touch each page.
            "-Xmn" + youngMb + "m",
            // To collect less often it would also double the heap, which then fills with garbage.
            "-XX:+UnlockExperimentalVMOptions",
            "-XX:G1ExpandByPercentOfAvailable=0",
            // What outlives two collections is state, and copying it more only lengthens pauses.
            "-XX:MaxTenuringThreshold=2",
            "-XX:G1HeapRegionSize=4m",
            // Twice the usual, so that a stage's steps become one method and allocate no records.
            "-XX:InlineSmallCode=5000",
            "-XX:MaxDirectMemorySize=" + ownMb * 3 / 4 + "m",
            // Netty searches all of its nearly full chunks before it takes a new one, and kept
            // shuffle buffers fill thousands at its usual 4 MiB. These have 16.
            "-Dio.netty.allocator.maxOrder=11",
            "-Dio.netty.allocator.numDirectArenas=" + (cores + 1));
    if (cores == 1 && !OneCoreCompiling.lowersOptimizer()) {
      // Batches must not wait for the optimizing compiler.
      // The JVM warns that raising priorities needs root, though this only lowers one.
      flags.addAll(
          List.of(
              "-XX:ThreadPriorityPolicy=1",
              "-XX:CompilerThreadPriority=" + OneCoreCompiling.NICE,
              "-XX:-PrintWarnings"));
    }
    if (OneCoreCompiling.applies()) {
      flags.addAll(OneCoreCompiling.FLAGS);
    }
    if (hasHugePages()) {
      flags.add("-XX:+UseTransparentHugePages");
    }
    return flags;
  }

  /** The last {@code -Xmx} of a user's options wins, so the other sizes must fit it. */
  static long heapMb(@Nullable String options, long usualMb) {
    long heapMb = usualMb;
    for (Matcher given = MAX_HEAP.matcher(String.valueOf(options)); given.find(); ) {
      String unit = given.group(2).toLowerCase(Locale.ROOT);
      int shift = unit.isEmpty() ? 0 : 10 * ("kmgt".indexOf(unit) + 1);
      heapMb = Long.parseLong(given.group(1)) << shift >> 20;
    }
    return heapMb;
  }

  static long youngMb(long heapMb, int cores) {
    long leastMb = cores == 1 ? AMPLE_YOUNG_MB_A_CORE : 16 + LEAST_YOUNG_MB_A_CORE * cores;
    long ampleMb = Math.min(heapMb / 12, AMPLE_YOUNG_MB_A_CORE * cores);
    return Math.min(heapMb / 8, Math.max(leastMb, ampleMb));
  }

  /** The JVM would size its own threads for the whole machine, which nodes may share. */
  private static List<String> shortPauses(int threads, String... more) {
    List<String> flags = new ArrayList<>(List.of("-XX:+UseG1GC", "-XX:MaxGCPauseMillis=30"));
    // JAVA_TOOL_OPTIONS may have chosen one of these for all JVMs, and a JVM refuses two.
    for (String other : List.of("Serial", "Parallel", "Z", "Shenandoah")) {
      flags.add("-XX:-Use" + other + "GC");
    }
    flags.add("-XX:ParallelGCThreads=" + threads);
    flags.add("-XX:CICompilerCount=" + Math.min(4, threads + 1));
    flags.addAll(List.of(more));
    return flags;
  }

  private static boolean hasHugePages() {
    try {
      return !Files.readString(Path.of("/sys/kernel/mm/transparent_hugepage/enabled"))
          .contains("[never]");
    } catch (IOException e) {
      return false;
    }
  }
}
