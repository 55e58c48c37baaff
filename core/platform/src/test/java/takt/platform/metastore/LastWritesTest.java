package takt.platform.metastore;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.io.file.PathUtils;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.persistence.FileTxnLog;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.apache.zookeeper.txn.CreateTxn;
import org.apache.zookeeper.txn.TxnHeader;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import takt.platform.ClusterSettings.Transport;

class LastWritesTest {
  @TempDir Path dir;

  @BeforeAll
  static void keepLogsSmall() {
    FileTxnLog.setPreallocSize(8 << 10);
  }

  /** The second member lags by a moment, and the third is an old copy. */
  @Test
  void whatOnlyAnUnreadableFolderHasIsKept() throws Exception {
    try (TestEnsemble ensemble = new TestEnsemble(dir, Transport.LOOPBACK);
        TestClient client = new TestClient(ensemble.access)) {
      ensemble.kill(0, 1, 2);
      String root = ensemble.access.settings().root();
      List<String> history = List.of(root, root + "/a", root + "/b", root + "/c");
      store(ensemble.dir(0), history);
      store(ensemble.dir(1), history.subList(0, 2));
      store(ensemble.dir(2), history.subList(0, 1));
      Files.write(ensemble.dir(0).resolve("data/version-2/snapshot.0"), new byte[100]);
      for (int member = 0; member < 3; member++) {
        ensemble.start(member);
      }

      ensemble.awaitAll();
      assertThat(List.of("/a", "/b", "/c")).map(client::text).containsOnly("1");
    }
  }

  private static void store(Path member, List<String> paths) throws IOException {
    Path data = Files.createDirectories(member.resolve("data"));
    PathUtils.cleanDirectory(data);
    DataFolder.check(data);
    DataFolder folder = new DataFolder(data.toFile());
    int count = 0;
    for (String path : paths) {
      int type = ZooDefs.OpCode.create;
      var header = new TxnHeader(1, ++count, ZxidUtils.makeZxid(1, count), count, type);
      var create = new CreateTxn(path, new byte[] {'1'}, ZooDefs.Ids.OPEN_ACL_UNSAFE, false, -1);
      folder.append(new Request(1, count, type, header, create, header.getZxid()));
    }
    folder.commit();
    folder.close();
  }
}
