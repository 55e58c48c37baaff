package takt.platform.metastore;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.ServerCnxnFactory;
import org.apache.zookeeper.server.ZooKeeperServer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import takt.base.Metastore;
import takt.base.Metastore.Found;
import takt.base.Metastore.Outcome;
import takt.base.Metastore.Update;
import takt.platform.Access;
import takt.platform.ClusterSettings;
import takt.platform.ClusterSettings.Transport;
import takt.platform.HostAndPort;

class OwnZooKeeperTest {
  @TempDir Path dir;

  @Test
  void aStockZooKeeperServesAClusterAndHidesItFromAnother() throws Exception {
    ServerCnxnFactory server =
        ServerCnxnFactory.createFactory(HostAndPort.loopback(0).resolve(), 10);
    server.startup(new ZooKeeperServer(dir.toFile(), dir.toFile(), 2_000));
    String address = HostAndPort.loopback(server.getLocalPort()) + "/shop";
    ClusterSettings settings = new ClusterSettings(address, true, 3, Transport.LOOPBACK, Map.of());
    try (TestClient owner = new TestClient(Access.create(dir.resolve("a"), settings, List.of()));
        TestClient other = new TestClient(Access.create(dir.resolve("b"), settings, List.of()))) {
      Semaphore changes = new Semaphore(0);
      owner.world.call(() -> owner.world.metastore().watch("/x", changes::release));
      owner.put("/x", "private");
      assertThat(owner.text("/x")).isEqualTo("private");
      assertThat(changes.tryAcquire(2, 60, TimeUnit.SECONDS)).isTrue();

      other.world.loop().execute(() -> other.world.metastore().read("/x", read -> {}));
      assertThat(other.failure.get(60, TimeUnit.SECONDS)).hasMessageContaining("another secret");
    } finally {
      server.shutdown();
    }
  }

  @Test
  void anEntryStaysGuardedAsItsVersionWraps() throws Exception {
    ServerCnxnFactory server =
        ServerCnxnFactory.createFactory(HostAndPort.loopback(0).resolve(), 10);
    ZooKeeperServer zooKeeper = new ZooKeeperServer(dir.toFile(), dir.toFile(), 2_000);
    server.startup(zooKeeper);
    String address = HostAndPort.loopback(server.getLocalPort()) + "/shop";
    ClusterSettings settings = new ClusterSettings(address, true, 3, Transport.LOOPBACK, Map.of());
    try (TestClient client = new TestClient(Access.create(dir.resolve("a"), settings, List.of()))) {
      client.put("/head", "");
      client.put("/head/tail", "");
      for (int first : new int[] {Integer.MAX_VALUE - 1, -3}) {
        DataTree tree = zooKeeper.getZKDatabase().getDataTree();
        tree.setData("/shop/head", new byte[0], first, zooKeeper.getZxid(), 0);
        for (int version = first, i = 0; i < 4; version = Metastore.versionAfter(version), i++) {
          Update update = new Update("/head", version, new byte[] {(byte) i});
          assertThat(client.settle(update)).isEqualTo(Outcome.DONE);
          assertThat(client.settle(update)).isEqualTo(Outcome.REFUSED);
          Found found = (Found) client.latest("/head");
          assertThat(found.version()).isEqualTo(Metastore.versionAfter(version));
          assertThat(found.data()).containsExactly(i);
        }
      }
      // Where the first release left an entry for good.
      DataTree tree = zooKeeper.getZKDatabase().getDataTree();
      tree.setData("/shop/head", new byte[] {7}, -1, zooKeeper.getZxid(), 0);
      Found stuck = (Found) client.latest("/head");
      assertThat(stuck.data()).containsExactly(7);
      Update update = new Update("/head", stuck.version(), new byte[0]);
      assertThat(client.settle(update)).isEqualTo(Outcome.DONE);
      assertThat(client.settle(update)).isEqualTo(Outcome.REFUSED);
    } finally {
      server.shutdown();
    }
  }
}
