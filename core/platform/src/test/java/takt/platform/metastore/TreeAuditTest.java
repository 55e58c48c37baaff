package takt.platform.metastore;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import takt.base.DiskSpace;
import takt.platform.ClusterSettings.Transport;
import takt.platform.metastore.Inquiry.Answer;
import takt.platform.metastore.Inquiry.Phase;
import takt.platform.metastore.Inquiry.Report;

class TreeAuditTest {
  /** Member 0 leads. A digest of 0 is not known yet, and a member with -1 is silent. */
  @ParameterizedTest
  @CsvSource({
    "7, 7, 7, ''",
    "7, 7, 8, 2",
    "8, 7, 7, 0",
    "7, 8, 9, 12",
    "7, 8, -1, 1",
    "7, 8, 0, ''",
    "7, 7, 0, ''",
    "0, 7, 8, ''",
    "-1, 7, 8, ''"
  })
  void mostMembersDecideAndElseTheLeader(long first, long second, long third, String condemned) {
    long[] digests = {first, second, third};
    Map<Integer, Answer> answers = new HashMap<>();
    for (int member = 0; member < 3; member++) {
      Phase phase = member == 0 ? Phase.LEADING : Phase.FOLLOWING;
      Report report = new Report(phase, MemberProgress.NONE, 0, HistoryOrigin.BLANK, 0, "");
      answers.put(
          member, new Answer(1, report, DiskSpace.NONE, digests[member], MemberStatus.id(member)));
    }
    answers.values().removeIf(answer -> answer.treeDigest() < 0);

    TreeAudit audit = new TreeAudit(3, answers);
    assertThat(
            IntStream.range(0, 3)
                .filter(audit::condemns)
                .mapToObj(Integer::toString)
                .collect(Collectors.joining()))
        .isEqualTo(condemned);
  }

  @Test
  void aMemberWithAnotherTreeGivesItUp(@TempDir Path dir) throws Exception {
    try (TestEnsemble ensemble = new TestEnsemble(dir, Transport.LOOPBACK);
        TestClient client = new TestClient(ensemble.access)) {
      ensemble.awaitAll();
      client.put("/x", "first");
      ensemble.kill(2);
      client.put("/x", "kept");
      Path data = ensemble.dir(2).resolve("data");
      DataTree tree = new DataTree();
      FileTxnSnapLog folder = new FileTxnSnapLog(data.toFile(), data.toFile());
      folder.restore(tree, new ConcurrentHashMap<>(), (header, write, digest) -> {});
      tree.createNode("/forged", new byte[0], ZooDefs.Ids.OPEN_ACL_UNSAFE, 0, -1, 1, 1);
      folder.save(tree, new ConcurrentHashMap<>(), true);
      folder.close();
      ensemble.start(2);

      ensemble.await(members -> isForged(data).equals(Optional.of(false)));
      ensemble.awaitAll();
      assertThat(client.text("/x")).isEqualTo("kept");
    }
  }

  /** By its newest snapshot. Empty while the files move. */
  private static Optional<Boolean> isForged(Path data) {
    try (Stream<Path> files = Files.list(data.resolve(DataFolder.FILES))) {
      Path newest =
          files
              .filter(file -> file.getFileName().toString().matches("snapshot\\.[0-9a-f]+"))
              .max(Comparator.comparingLong(LogFile::zxidInName))
              .orElseThrow(() -> new NoSuchFileException("snapshot"));
      return Optional.of(Files.readString(newest, ISO_8859_1).contains("/forged"));
    } catch (IOException e) {
      return Optional.empty();
    }
  }
}
