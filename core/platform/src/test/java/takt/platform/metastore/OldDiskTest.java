package takt.platform.metastore;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import takt.base.Metastore;
import takt.platform.ClusterSettings.Transport;

class OldDiskTest {
  @TempDir Path dir;

  @Test
  void aMemberThatForgotAndOneThatLagsCannotOutvoteWhatWasConfirmed() throws Exception {
    try (TestEnsemble ensemble = new TestEnsemble(dir, Transport.LOOPBACK);
        TestClient client = new TestClient(ensemble.access)) {
      int leader = ensemble.awaitAll();
      int forgetful = (leader + 1) % 3;
      int lagging = (leader + 2) % 3;
      client.put("/x", "old");
      PathUtils.copyDirectory(ensemble.dir(forgetful), dir.resolve("copy"));
      ensemble.signal(lagging, "STOP");
      Thread.sleep(2_500); // Until the leader has stopped sending to it.
      client.put("/x", "confirmed");

      ensemble.kill(leader, forgetful);
      PathUtils.deleteDirectory(ensemble.dir(forgetful));
      Files.move(dir.resolve("copy"), ensemble.dir(forgetful));
      ensemble.signal(lagging, "CONT");
      ensemble.start(forgetful);
      ensemble.await(members -> members.get(forgetful).alive());
      assertThat(client.<Metastore.Read>ask((m, answer) -> m.readLatest("/x", answer)))
          .isEqualTo(new Metastore.Unreachable());

      ensemble.start(leader);
      ensemble.awaitAll();
      assertThat(client.text("/x")).isEqualTo("confirmed");

      // A cold start on one good disk, one empty and one damaged.
      client.put("/x", "newest");
      int good = ensemble.awaitAll();
      ensemble.kill(0, 1, 2);
      PathUtils.deleteDirectory(ensemble.dir((good + 1) % 3));
      damageSnapshots(ensemble.dir((good + 2) % 3));
      for (int member = 0; member < 3; member++) {
        ensemble.start(member);
      }
      ensemble.awaitAll();
      assertThat(client.text("/x")).isEqualTo("newest");
    }
  }

  @Test
  void aMemberWhosePromisedEpochIsDamagedToALaterOneJoins() throws Exception {
    try (TestEnsemble ensemble = new TestEnsemble(dir, Transport.LOOPBACK)) {
      int follower = (ensemble.awaitAll() + 1) % 3;
      ensemble.kill(follower);
      Files.writeString(ensemble.dir(follower).resolve("data/version-2/acceptedEpoch"), "53");
      ensemble.start(follower);

      assertThat(ensemble.await(all -> all.stream().allMatch(MemberStatus::serving))).hasSize(3);
    }
  }

  @Test
  void anOperatorCanStartWithoutAMemberThatIsGoneAndAllOfItWorksOverTls() throws Exception {
    try (TestEnsemble ensemble = new TestEnsemble(dir, Transport.TLS);
        TestClient client = new TestClient(ensemble.access)) {
      int leader = ensemble.awaitAll();
      client.put("/x", "kept");
      ensemble.kill(0, 1, 2);
      int gone = (leader + 1) % 3;
      ensemble.start(leader, gone);
      ensemble.start((leader + 2) % 3, gone);
      ensemble.await(members -> members.stream().filter(MemberStatus::serving).count() == 2);
      assertThat(client.text("/x")).isEqualTo("kept");
    }
  }

  private static void damageSnapshots(Path member) throws Exception {
    try (Stream<Path> files = Files.list(member.resolve("data/version-2"))) {
      List<Path> snapshots = files.filter(f -> f.toString().contains("snapshot.")).toList();
      assertThat(snapshots).isNotEmpty();
      for (Path snapshot : snapshots) {
        Files.write(snapshot, new byte[100]);
      }
    }
  }
}
