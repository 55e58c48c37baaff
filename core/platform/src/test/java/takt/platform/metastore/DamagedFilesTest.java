package takt.platform.metastore;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import takt.base.Metastore;
import takt.platform.ClusterSettings.Transport;

/**
 * Each subset of a real member's files is removed or damaged. The folder must then be refused, or
 * have exactly the entries that go with the zxid and the epoch that it claims.
 */
class DamagedFilesTest {
  /** More files than this, as after elections that nobody asked for, are sampled. */
  private static final int MOST_FILES = 10;

  @TempDir static Path dir;
  private static String root;
  private static final List<Map<String, byte[]>> FOLDERS = new ArrayList<>();

  private static final Set<String> CONFIRMED = new HashSet<>();

  /** No entry is ever deleted, so the zxid that made each gives the tree at any other. */
  private static final Map<String, Long> MADE_AT = new TreeMap<>();

  /** The last epoch has only refused writes, and the one before opens with some. */
  @BeforeAll
  static void runMembers() throws Exception {
    try (TestEnsemble ensemble = new TestEnsemble(dir, Transport.LOOPBACK);
        TestClient client = new TestClient(ensemble.access)) {
      root = ensemble.access.settings().root();
      for (int round = 0; round < 3; round++) {
        int leader = ensemble.awaitAll();
        create(client);
        ensemble.kill(leader);
        if (round < 2) {
          create(client);
        }
        if (round == 0) {
          PathUtils.deleteDirectory(ensemble.dir(leader));
        }
        ensemble.start(leader);
      }
      ensemble.awaitAll();
      assertThat(client.latest("/none")).isInstanceOf(Metastore.Missing.class);
    }
    for (int member = 0; member < 3; member++) {
      Path data = dir.resolve("member" + member + "/data");
      FOLDERS.add(read(data.resolve(DataFolder.FILES)));
      DataTree tree = new DataTree();
      if (opens(data, tree)) {
        MADE_AT.putAll(entries(tree));
      }
    }
    assertThat(MADE_AT).hasSize(5);
  }

  @ParameterizedTest
  @CsvSource({
    "0, 1, false",
    "1, 2, false",
    "2, 3, false",
    "0, 4, true",
    "1, 5, true",
    "2, 6, true"
  })
  void aFolderThatOpensHasAllThatItClaims(int member, long seed, boolean damage, @TempDir Path data)
      throws IOException {
    Map<String, byte[]> whole = FOLDERS.get(member);
    List<String> names = List.copyOf(whole.keySet());
    Random random = new Random(seed);
    Path files = Files.createDirectory(data.resolve(DataFolder.FILES));
    int refused = 0;
    for (int count = 0; count < 1 << Math.min(names.size(), MOST_FILES); count++) {
      long subset = names.size() > MOST_FILES ? random.nextLong() : count;
      PathUtils.cleanDirectory(files);
      List<String> struck = new ArrayList<>();
      for (int i = 0; i < names.size(); i++) {
        byte[] bytes = whole.get(names.get(i));
        boolean strike = (subset >> i & 1) == 1;
        if (strike) {
          struck.add(names.get(i));
        }
        if (!strike || (damage && bytes.length > 0)) {
          Files.write(files.resolve(names.get(i)), strike ? damaged(bytes, random) : bytes);
        }
      }
      DataTree tree = new DataTree();
      if (opens(data, tree)) {
        assertWhole(tree, files, struck + " of " + names);
      } else {
        refused++;
      }
    }
    assertThat(refused).isPositive();
  }

  /** A try that fails may stay in a log, so no name is used twice. */
  private static void create(TestClient client) {
    for (int tries = 0; ; tries++) {
      String name = CONFIRMED.size() + "-" + tries;
      if (client.write(new Metastore.Create("/" + name, new byte[1])) == Metastore.Outcome.DONE) {
        CONFIRMED.add(name);
        return;
      }
      assertThat(tries).as("tries of a write").isLessThan(100);
      client.latest("/" + name); // Waits for a leader.
    }
  }

  private static void assertWhole(DataTree tree, Path files, String struck) throws IOException {
    Path current = files.resolve("currentEpoch");
    long epoch = Files.exists(current) ? Long.parseLong(Files.readString(current)) : 0;
    long claimed = Math.max(tree.lastProcessedZxid, ZxidUtils.makeZxid(epoch, 0));
    Map<String, Long> expected = new TreeMap<>(MADE_AT);
    expected.values().removeIf(zxid -> zxid > claimed);
    assertThat(entries(tree)).as("at 0x%x, without %s", claimed, struck).isEqualTo(expected);
  }

  private static boolean opens(Path data, DataTree tree) {
    try {
      DataFolder.checkOrMend(data);
      DataFolder.check(data, tree);
      return true;
    } catch (IOException | RuntimeException e) {
      return false;
    }
  }

  private static byte[] damaged(byte[] whole, Random random) {
    byte[] bytes = whole.clone();
    int at = random.nextInt(bytes.length);
    switch (random.nextInt(4)) {
      case 0 -> bytes[at] = (byte) (bytes[at] ^ 1 << random.nextInt(8));
      case 1 -> Arrays.fill(bytes, at, bytes.length, (byte) 0);
      case 2 -> Arrays.fill(bytes, at, Math.min(bytes.length, at + 16), (byte) 0);
      default -> bytes = Arrays.copyOf(bytes, at);
    }
    return bytes;
  }

  private static Map<String, Long> entries(DataTree tree) {
    Map<String, Long> entries = new TreeMap<>();
    if (tree.getNode(root) != null) {
      for (String name : tree.getNode(root).getChildren()) {
        entries.put(name, tree.getNode(root + "/" + name).stat.getCzxid());
      }
    }
    entries.keySet().retainAll(CONFIRMED);
    return entries;
  }

  /** Leaves out the megabytes of zeros that a log ends in. */
  private static Map<String, byte[]> read(Path folder) throws IOException {
    Map<String, byte[]> files = new TreeMap<>();
    try (Stream<Path> paths = Files.list(folder)) {
      for (Path path : paths.toList()) {
        byte[] bytes = Files.readAllBytes(path);
        int end = bytes.length;
        while (end > 0 && bytes[end - 1] == 0) {
          end--;
        }
        files.put("" + path.getFileName(), Arrays.copyOf(bytes, Math.min(bytes.length, end + 16)));
      }
    }
    return files;
  }
}
