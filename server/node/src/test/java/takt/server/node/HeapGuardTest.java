package takt.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import takt.platform.Access;
import takt.platform.ClusterSettings;
import takt.platform.ClusterSettings.Transport;
import takt.platform.RealWorld;
import takt.runtime.disk.StateRoom;

/** Runs a process of its own, with a worker's flags and a small heap. */
class HeapGuardTest {
  /** Keeps more with each task, as a job's state does, until it is told to stop. */
  public static void main(String[] args) {
    var settings = new ClusterSettings("127.0.0.1:1", 3, Transport.LOOPBACK);
    RealWorld world =
        RealWorld.client(Access.create(Path.of(args[0]), settings, List.of()), RealWorld::halt);
    CountDownLatch shed = new CountDownLatch(1);
    world
        .loop()
        .execute(
            new HeapGuard(world, 1, StateRoom.unlimited(), usedBytes -> shed.countDown())::watch);
    List<byte[]> state = new ArrayList<>();
    while (shed.getCount() > 0) {
      state.add(world.call(() -> new byte[200_000]));
      LockSupport.parkNanos(1_000_000);
    }
    System.out.println(state.size() > 300 ? "shed" : "shed too soon");
  }

  @Test
  void compiledCodeKeepsTheMessagesThatBecomeRejectsReasons() {
    assertThat(JvmFlags.common()).contains("-XX:-OmitStackTraceInFastThrow");
  }

  @Test
  @Timeout(120)
  void aJobIsShedBeforeTheHeapIsFull(@TempDir Path dir) throws Exception {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(JvmFlags.common());
    command.addAll(JvmFlags.of(Role.WORKER, 2, 0));
    command.addAll(List.of("-Xms160m", "-Xmx160m", "-Xmn16m"));
    command.addAll(List.of("-cp", System.getProperty("java.class.path")));
    command.addAll(List.of(HeapGuardTest.class.getName(), dir.toString()));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    assertThat(new String(process.getInputStream().readAllBytes(), UTF_8).lines()).contains("shed");
  }
}
