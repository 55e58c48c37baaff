package takt.platform.metastore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.ZooKeeper;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import takt.base.Metastore;
import takt.base.Metastore.Check;
import takt.base.Metastore.Create;
import takt.base.Metastore.Delete;
import takt.base.Metastore.Found;
import takt.base.Metastore.Missing;
import takt.base.Metastore.Outcome;
import takt.base.Metastore.Read;
import takt.base.Metastore.Update;
import takt.platform.Access;
import takt.platform.ClusterSettings.Transport;
import takt.platform.HostAndPort;
import takt.platform.Secret;
import takt.platform.StalledClient;

class MetastoreTest {
  private static final byte[] DATA = {1};

  @TempDir static Path dir;
  static TestEnsemble ensemble;
  static TestClient client;

  @BeforeAll
  static void start() throws Exception {
    ensemble = new TestEnsemble(dir, Transport.LOOPBACK);
    ensemble.awaitAll();
    client = new TestClient(ensemble.access);
  }

  @AfterAll
  static void stop() throws Exception {
    ensemble.close();
    client.close();
  }

  /** A new log is empty for a moment, and ZooKeeper's reader deletes such a file. */
  @Test
  void aMemberThatReportsLeavesANewLogAlone() throws Exception {
    int follower = (ensemble.awaitAll() + 1) % 3;
    Path log = Files.createFile(ensemble.dir(follower).resolve("data/version-2/log.7f00000001"));
    ensemble.awaitAll();
    assertThat(Files.deleteIfExists(log)).isTrue();
  }

  @Test
  void aListOfOverAMegabyteIsRead() {
    client.put("/many", "");
    for (int first = 0; first < 1_200; first += 400) {
      Metastore.Change[] some =
          IntStream.range(first, first + 400)
              .mapToObj(i -> new Create("/many/" + "%01000d".formatted(i), DATA))
              .toArray(Metastore.Change[]::new);
      assertThat(client.settle(some)).isEqualTo(Outcome.DONE);
    }
    assertThat(client.list("/many")).hasSize(1_200);
  }

  @Test
  void aWriteMayDependOnAnEntryOfAnyVersion() {
    Metastore.Change exists = new Metastore.Exists("/exists");
    assertThat(client.settle(exists, new Create("/dependent", DATA))).isEqualTo(Outcome.REFUSED);
    client.put("/exists", "1");
    client.put("/exists", "2");
    assertThat(client.settle(exists, new Create("/dependent", DATA))).isEqualTo(Outcome.DONE);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void membersWhoseDisksWereFullServeAgainByThemselves() throws Exception {
    client.put("/full", "before");
    for (int member = 0; member < 3; member++) {
      ensemble.limitFiles(member, "0");
    }
    assertThat(client.write(new Create("/full/lost", DATA))).isEqualTo(Outcome.UNKNOWN);
    ensemble.await(members -> members.stream().allMatch(m -> m.alive() && !m.serving()));
    ensemble.await(members -> members.stream().anyMatch(MemberStatus::unwritable));
    for (int member = 0; member < 3; member++) {
      ensemble.limitFiles(member, "unlimited");
    }
    ensemble.awaitAll();
    assertThat(client.text("/full")).isEqualTo("before");
    client.put("/full", "after");

    ensemble.kill(0, 1, 2);
    for (int member = 0; member < 3; member++) {
      ensemble.start(member);
    }
    ensemble.awaitAll();
    assertThat(client.text("/full")).isEqualTo("after");
  }

  /** {@link TestClient#settle} also passes a write that is applied and never confirmed. */
  @Test
  void theLargestWriteIsConfirmed() {
    client.put("/largest", "");
    byte[] most = new byte[Metastore.MAX_WRITE_BYTES];
    for (int tries = 1; ; tries++) {
      int version = ((Found) client.latest("/largest")).version();
      if (client.write(new Update("/largest", version, most)) == Outcome.DONE) {
        return;
      }
      assertThat(tries).as("tries that were not confirmed").isLessThan(50);
    }
  }

  @Test
  void aWriteAppliesWholeOrNotAtAll() {
    client.put("/a", "");
    byte[] most = new byte[Metastore.MAX_WRITE_BYTES - 1];
    assertThat(client.settle(new Create("/a/z", most), new Create("/a/b", DATA)))
        .isEqualTo(Outcome.DONE);
    for (Metastore.Change failing :
        List.of(
            new Check("/a", 1),
            new Update("/a", -1, DATA),
            new Create("/a/b", DATA),
            new Create("/none/b", DATA),
            new Delete("/a"),
            new Delete("/none"))) {
      assertThat(client.settle(new Create("/a/c", DATA), failing)).isEqualTo(Outcome.REFUSED);
    }
    assertThat(client.latest("/a/c")).isEqualTo(new Missing());
    assertThat(((Found) client.latest("/a/z")).data()).hasSameSizeAs(most);
    assertThat(client.list("/a")).containsExactly("b", "z");
    assertThat(client.list("/none")).isEmpty();
  }

  @Test
  void writesReadsAndWatchesOutliveAKilledAndAFrozenLeader() throws Exception {
    Semaphore changes = new Semaphore(0);
    List<TestClient> watchers = new ArrayList<>();
    client.put("/count", "0");
    for (int i = 0; i < 4; i++) {
      TestClient watcher = new TestClient(ensemble.access);
      watchers.add(watcher);
      Metastore metastore = watcher.world.metastore();
      int[] seen = {0};
      Runnable reread =
          () ->
              metastore.read(
                  "/count",
                  read -> {
                    if (read instanceof Found found) {
                      assertThat(found.version()).isGreaterThanOrEqualTo(seen[0]);
                      seen[0] = found.version();
                      changes.release(found.data().length == 4 ? 1 : 0);
                    }
                  });
      watcher.world.call(() -> metastore.watch("/count", reread));
      watcher.latest("/count");
    }
    int leader = ensemble.awaitAll();
    ensemble.kill(leader);
    client.put("/count", "1");
    ensemble.start(leader);

    leader = ensemble.awaitAll();
    ensemble.signal(leader, "STOP");
    client.put("/count", "last");
    assertThat(changes.tryAcquire(watchers.size(), 60, TimeUnit.SECONDS)).isTrue();
    ensemble.signal(leader, "CONT");
    for (TestClient watcher : watchers) {
      assertThat(watcher.text("/count")).isEqualTo("last");
      assertThat(watcher.failure).isNotDone();
      watcher.close();
    }
    ensemble.awaitAll();
  }

  @Test
  void aStalledLinkHoldsUpNoCallAndNoWatch() throws Exception {
    client.put("/head", "");
    try (StalledClient stalled = new StalledClient(ensemble.access, "/head")) {
      stalled.awaitVersion(0);
      stalled.stallNextCall(true, true);
      assertThat(stalled.write(new Update("/head", 0, DATA))).isEqualTo(Outcome.UNKNOWN);
      assertThat(stalled.write(new Update("/head", 0, DATA))).isNotEqualTo(Outcome.REFUSED);
      stalled.awaitVersion(1);

      // The first try arrives at last. This write is applied, and only its answer is held.
      stalled.stallNextCall(false, true);
      assertThat(stalled.write(new Update("/head", 1, DATA))).isEqualTo(Outcome.UNKNOWN);
      stalled.awaitVersion(2);

      stalled.stallNextCall(true, true);
      assertThat(stalled.version()).isEqualTo(2);

      stalled.stallIdleLink();
      client.put("/head", "");
      stalled.awaitVersion(3);
    }
  }

  @Test
  void aClientWithoutTheSecretCanReadNothing() throws Exception {
    HostAndPort server = new MemberPorts(ensemble.access.settings().members().get(0)).zooKeeper();
    ZooKeeper stranger = new ZooKeeper(server.toString(), 10_000, event -> {});
    assertThatThrownBy(() -> stranger.getChildren("/", false)).isInstanceOf(KeeperException.class);
    stranger.close();

    Access wrong =
        new Access(
            ensemble.access.settings(), Secret.generate(), Optional.empty(), Optional.empty());
    try (TestClient guesser = new TestClient(wrong)) {
      List<Read> reads = new ArrayList<>();
      guesser.world.loop().execute(() -> guesser.world.metastore().read("/", reads::add));
      assertThat(guesser.failure.get(60, TimeUnit.SECONDS)).hasMessageContaining("refuses");
      assertThat(reads).noneMatch(Found.class::isInstance);
    }
    assertThat(MemberProbe.askAll(wrong)).noneMatch(MemberStatus::alive);
  }
}
