package takt.platform.metastore;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import takt.platform.Access;
import takt.platform.ClusterSettings;
import takt.platform.ClusterSettings.Transport;
import takt.platform.Ports;

/** Three real members, each a process. */
final class TestEnsemble implements AutoCloseable {
  final Access access;
  private final Path dir;
  private final Ports ports = new Ports(Set.of());
  private final Process[] processes = new Process[3];

  TestEnsemble(Path dir, Transport transport) throws IOException {
    this.dir = dir;
    String members =
        IntStream.range(0, 3)
            .mapToObj(i -> "127.0.0.1:" + ports.take(MemberPorts.COUNT))
            .collect(Collectors.joining(","));
    access = Access.create(dir, new ClusterSettings(members, 3, transport), List.of());
    for (int i = 0; i < 3; i++) {
      start(i);
    }
  }

  /** The arguments are the cluster's folder, the member's index, and those of members gone. */
  public static void main(String[] args) throws Exception {
    ProcessHandle.current().parent().orElseThrow().onExit().thenRun(() -> System.exit(1)).isDone();
    Path dir = Path.of(args[0]);
    int index = Integer.parseInt(args[1]);
    Set<Integer> gone =
        Arrays.stream(args).skip(2).map(Integer::valueOf).collect(Collectors.toSet());
    Member.open(Access.open(dir), index, dir.resolve("member" + index), null, gone).run();
  }

  Path dir(int member) {
    return dir.resolve("member" + member);
  }

  void start(int member, int... gone) throws IOException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-Xmx128m", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC"));
    command.addAll(List.of("-cp", System.getProperty("java.class.path")));
    command.addAll(List.of(TestEnsemble.class.getName(), dir.toString(), "" + member));
    Arrays.stream(gone).forEach(other -> command.add("" + other));
    processes[member] =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(
                ProcessBuilder.Redirect.appendTo(dir.resolve("member" + member + ".log").toFile()))
            .start();
  }

  void kill(int... members) {
    Arrays.stream(members).forEach(member -> processes[member].destroyForcibly());
    Arrays.stream(members).forEach(member -> processes[member].onExit().join());
  }

  /** Waits until a member has ended by itself, and gives its log. */
  String awaitEnd(int member) throws Exception {
    assertThat(processes[member].waitFor(60, TimeUnit.SECONDS)).as("it has ended").isTrue();
    return Files.readString(dir.resolve("member" + member + ".log"));
  }

  void signal(int member, String signal) throws Exception {
    String command = "kill -" + signal + " " + processes[member].pid();
    assertThat(new ProcessBuilder("sh", "-c", command).start().waitFor()).isZero();
  }

  /** Has every write of a member that would leave a file larger than this fail. */
  void limitFiles(int member, String sizeBytes) throws Exception {
    String pid = "--pid=" + processes[member].pid();
    assertThat(new ProcessBuilder("prlimit", pid, "--fsize=" + sizeBytes + ":").start().waitFor())
        .isZero();
  }

  List<MemberStatus> await(Predicate<List<MemberStatus>> wanted) throws InterruptedException {
    long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(90);
    while (true) {
      List<MemberStatus> members = MemberProbe.askAll(access);
      if (wanted.test(members)) {
        return members;
      }
      assertThat(System.nanoTime() - deadline).as("waiting on " + members).isNegative();
      Thread.sleep(100);
    }
  }

  /** Waits until all serve, and returns the leader. */
  int awaitAll() throws InterruptedException {
    List<MemberStatus> members =
        await(
            all ->
                all.stream().allMatch(MemberStatus::serving)
                    && all.stream().filter(MemberStatus::leader).count() == 1);
    return IntStream.range(0, 3).filter(i -> members.get(i).leader()).findFirst().orElseThrow();
  }

  @Override
  public void close() throws IOException {
    kill(0, 1, 2);
    ports.close();
  }
}
