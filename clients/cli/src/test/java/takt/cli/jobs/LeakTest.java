package takt.cli.jobs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static takt.cli.jobs.Shared.client;
import static takt.cli.jobs.Shared.cluster;
import static takt.cli.jobs.Shared.takt;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import takt.engine.job.Settings;
import takt.engine.job.Submission;

@ExtendWith(Shared.class)
@Timeout(400)
class LeakTest {
  private static final int WARM_UP = 20;
  private static final int ROUNDS = 200;

  /**
   * For the JVM's own threads and for pools, which come and go. One leak in ten rounds exceeds it.
   */
  private static final int SLACK = 15;

  /** The JDK makes classes as code grows hot. The job alone has more than ten. */
  private static final int CLASS_SLACK = 2 * ROUNDS;

  private record Use(long jobLoaders, long classes, long threads, long descriptors) {}

  @TempDir Path folder;

  @Test
  void submittingAndCancellingAJarLeavesClassesThreadsAndDescriptorsFlat() throws Exception {
    byte[] jar = Files.readAllBytes(Jars.counter(folder, 1, "long"));
    List<String> nodes = List.of(Shared.leader(), "worker-0");
    List<String> sources = sources();
    cycle(jar, sources, WARM_UP);
    Map<String, Use> before = new HashMap<>();
    for (String node : nodes) {
      before.put(node, settledUse(node));
    }
    cycle(jar, sources, ROUNDS);
    for (String node : nodes) {
      Use old = before.get(node);
      Use now = settledUse(node);
      String story = node + " went from " + old + " to " + now;
      System.out.println(story);
      assertThat(now.jobLoaders()).as(story).isLessThanOrEqualTo(old.jobLoaders());
      assertThat(now.classes()).as(story).isLessThan(old.classes() + CLASS_SLACK);
      assertThat(now.threads()).as(story).isLessThan(old.threads() + SLACK);
      assertThat(now.descriptors()).as(story).isLessThan(old.descriptors() + SLACK);
    }
  }

  /** Each format has a decoder of its own, which could hold on to the job's classes. */
  private List<String> sources() throws IOException {
    String header = "txn_id,time_ms,card,merchant,amount_cents,mcc,country,channel,label";
    String json = "{\"" + header.replace(",", "\":1,\"") + "\":1}\n";
    Path csv = Files.createDirectory(folder.resolve("csv"));
    Path jsonl = Files.createDirectory(folder.resolve("jsonl"));
    Files.writeString(csv.resolve("a.csv"), header + "\n" + "1,1,1,1,1,1,1,1,1\n".repeat(50_000));
    Files.writeString(jsonl.resolve("a.jsonl"), json.repeat(50_000));
    return List.of(
        new SampleTraffic(10, 600).unpaced(),
        "files:" + csv + "?records=1",
        "files:" + jsonl + "?records=1");
  }

  /** Each job runs until it has committed, so that the workers have used its code. */
  private static void cycle(byte[] jar, List<String> sources, int rounds) {
    for (int round = 0; round < rounds; round++) {
      String source = sources.get(round % sources.size());
      client()
          .submit(
              new Submission(
                  "leaky", "counter.jar", jar, Map.of(), source, "store", Settings.DEFAULT));
      if (round % 10 == 0) {
        client().setParameter("leaky", "note", "{\"text\": \"hello\"}");
      }
      Shared.awaitBatches("leaky", 1);
      client().cancel("leaky");
      client().delete("leaky");
    }
  }

  /** Nodes let go of a job a moment after its end, and of its segment files once those are due. */
  private static Use settledUse(String node) throws Exception {
    Shared.await(node + " to close its segments", () -> !holdsSegment(node));
    Use use = use(node);
    for (int tries = 0; tries < 5 && use.jobLoaders() > 0; tries++) {
      Thread.sleep(1000);
      use = use(node);
    }
    return use;
  }

  private static Use use(String node) throws Exception {
    String pid = Long.toString(cluster().pid(node).orElseThrow());
    String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
    Process process =
        new ProcessBuilder(jcmd, pid, "GC.class_histogram").redirectErrorStream(true).start();
    String histogram = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(histogram).isZero();
    // The socket that jcmd had the node make would outlast it.
    Files.deleteIfExists(Path.of("/tmp", ".java_pid" + pid));
    assertThat(instances(histogram, "java.lang.Class")).isPositive();
    return new Use(
        instances(histogram, "takt.server.job.JarClassLoader"),
        instances(histogram, "java.lang.Class"),
        entries(Path.of("/proc", pid, "task")),
        entries(Path.of("/proc", pid, "fd")));
  }

  private static boolean holdsSegment(String node) {
    Path descriptors = Path.of("/proc", "" + cluster().pid(node).orElseThrow(), "fd");
    try (Stream<Path> links = Files.list(descriptors)) {
      for (Path link : links.toList()) {
        if (Files.readSymbolicLink(link).toString().contains(".seg")) {
          return true;
        }
      }
      return false;
    } catch (IOException closedMeanwhile) {
      return true;
    }
  }

  private static long instances(String histogram, String type) {
    Matcher line =
        Pattern.compile(": +([0-9]+) +[0-9]+ +" + Pattern.quote(type) + "\\s").matcher(histogram);
    return line.find() ? Long.parseLong(line.group(1)) : 0;
  }

  private static long entries(Path folder) throws IOException {
    try (Stream<Path> entries = Files.list(folder)) {
      return entries.count();
    }
  }
}
