package takt.platform.metastore;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import takt.platform.ClusterSettings.Transport;

class ForeignFolderTest {
  @TempDir Path dir;

  /** None of the histories has an id, as in the folders of earlier releases. */
  @Test
  void aLongerHistoryOfAnotherClusterOrOfNoneNeverWins() throws Exception {
    try (TestEnsemble ensemble = new TestEnsemble(dir, Transport.LOOPBACK);
        TestClient client = new TestClient(ensemble.access)) {
      found(client, "own");
      ensemble.awaitAll();
      ensemble.kill(0, 1, 2);
      for (int member = 0; member < 3; member++) {
        Files.move(ensemble.dir(member), dir.resolve("own" + member));
        ensemble.start(member);
      }
      int leader = ensemble.awaitAll();
      ensemble.kill(leader);
      ensemble.start(leader);
      ensemble.awaitAll();
      PathUtils.copyDirectory(ensemble.dir(0), dir.resolve("stray"));
      found(client, "foreign");
      leader = ensemble.awaitAll();
      ensemble.kill(0, 1, 2);
      Files.move(ensemble.dir(leader), dir.resolve("foreign"));

      startOn(ensemble, 0, "foreign");
      startOn(ensemble, 1, "own1");
      startOn(ensemble, 2, "own2");
      assertThat(ensemble.awaitEnd(0)).contains("belongs to a cluster", "and most members to");

      startOn(ensemble, 0, "stray");
      ensemble.awaitAll();
      assertThat(client.text("/lease")).isEqualTo("own");
    }
  }

  /** Makes the lease and renews it, as a cluster's first coordinator does. */
  private static void found(TestClient client, String name) {
    client.put("/lease", "");
    client.put("/lease", name);
    client.put("/later", "");
  }

  private void startOn(TestEnsemble ensemble, int member, String folder) throws Exception {
    if (Files.exists(ensemble.dir(member))) {
      PathUtils.deleteDirectory(ensemble.dir(member));
    }
    Files.move(dir.resolve(folder), ensemble.dir(member));
    ensemble.start(member);
  }
}
