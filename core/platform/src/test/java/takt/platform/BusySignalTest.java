package takt.platform;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BusySignalTest {
  @Test
  void aLoopThatIsHeldUpByWorkIsVouchedFor(@TempDir Path dir) throws InterruptedException {
    Access access =
        Access.create(
            dir.resolve("cluster"),
            new ClusterSettings("127.0.0.1:1", 3, ClusterSettings.Transport.TLS),
            List.of());
    AtomicBoolean isHeard = new AtomicBoolean();
    try (TestNode leader =
            new TestNode(access, dir.resolve("leader"), new HostAndPort(HostAndPort.LOOPBACK, 0));
        TestNode worker = new TestNode(access)) {
      worker.onLoop(() -> worker.world.whileLoopIsBusy(leader.address(), new byte[] {7}));
      worker
          .world
          .loop()
          .execute(
              () -> {
                while (!isHeard.get()) {
                  Thread.onSpinWait();
                }
              });
      try {
        assertThat(TestNode.next(leader.messages).bytes()).containsExactly(7);
      } finally {
        isHeard.set(true);
      }
    }
  }
}
