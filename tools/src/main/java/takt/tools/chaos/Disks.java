package takt.tools.chaos;

import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.apache.commons.io.FileUtils;
import takt.server.node.Logging;
import takt.tools.bench.BenchCluster;

/** Harms the folders of nodes that are down. */
final class Disks {
  private static final String[] BLOCKS_ENDINGS = {"seg"};

  private final BenchCluster rig;

  Disks(BenchCluster rig) {
    this.rig = rig;
  }

  /** Copies a running node's folder, as a snapshot of its disk would. */
  void snapshot(String node) throws IOException {
    rig.freeze(node);
    FileUtils.deleteDirectory(snapshotOf(node).toFile());
    FileUtils.copyDirectory(rig.local().dir(node).toFile(), snapshotOf(node).toFile());
    rig.revive(node);
  }

  void rollBack(String node) throws IOException {
    wipe(node);
    FileUtils.copyDirectory(snapshotOf(node).toFile(), rig.local().dir(node).toFile());
    Files.deleteIfExists(rig.local().dir(node).resolve(Logging.FILE));
  }

  /** The node's log is saved beside its folder, for whoever has to explain a failure. */
  void wipe(String node) throws IOException {
    Path folder = rig.local().dir(node);
    if (Files.exists(folder.resolve(Logging.FILE))) {
      Files.write(
          folder.resolveSibling(node + "-earlier.log"),
          Files.readAllBytes(folder.resolve(Logging.FILE)),
          StandardOpenOption.CREATE,
          StandardOpenOption.APPEND);
    }
    FileUtils.deleteDirectory(folder.toFile());
  }

  /** Cuts a quarter of the files of blocks short, and flips bits in half of them. */
  void damage(String node, long lot) throws IOException {
    SplittableRandom random = new SplittableRandom(lot);
    File folder = rig.local().dir(node).toFile();
    for (File blocks : new TreeSet<>(FileUtils.listFiles(folder, BLOCKS_ENDINGS, true))) {
      if (blocks.length() == 0) {
        continue;
      }
      try (RandomAccessFile file = new RandomAccessFile(blocks, "rw")) {
        switch (random.nextInt(4)) {
          case 0 -> file.setLength(random.nextLong(file.length()));
          case 1, 2 -> flipBits(file, random);
          default -> {}
        }
      }
    }
  }

  private static void flipBits(RandomAccessFile file, SplittableRandom random) throws IOException {
    for (int left = 1 + random.nextInt(8); left > 0; left--) {
      long position = random.nextLong(file.length());
      file.seek(position);
      int flipped = file.read() ^ (1 << random.nextInt(Byte.SIZE));
      file.seek(position);
      file.write(flipped);
    }
  }

  private Path snapshotOf(String node) throws IOException {
    return rig.scratch().resolve("snapshots").resolve(node);
  }
}
