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

  private final BenchCluster benchCluster;

  Disks(BenchCluster benchCluster) {
    this.benchCluster = benchCluster;
  }

  /** Copies a running node's folder, as a snapshot of its disk would. */
  void snapshot(String node) throws IOException {
    benchCluster.freeze(node);
    FileUtils.deleteDirectory(snapshotOf(node).toFile());
    FileUtils.copyDirectory(benchCluster.local().dir(node).toFile(), snapshotOf(node).toFile());
    benchCluster.revive(node);
  }

  void rollBack(String node) throws IOException {
    wipe(node);
    FileUtils.copyDirectory(snapshotOf(node).toFile(), benchCluster.local().dir(node).toFile());
    Files.deleteIfExists(benchCluster.local().dir(node).resolve(Logging.FILE));
  }

  /** The node's log is saved beside its folder, for whoever has to explain a failure. */
  void wipe(String node) throws IOException {
    Path folder = benchCluster.local().dir(node);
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
    File folder = benchCluster.local().dir(node).toFile();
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
    return benchCluster.scratch().resolve("snapshots").resolve(node);
  }
}
