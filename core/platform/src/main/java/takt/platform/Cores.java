package takt.platform;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.stream.IntStream;

/** The cores that this process may run on. */
public final class Cores {
  private static final String FIELD = "Cpus_allowed:";

  private Cores() {}

  /** Linux tells which they are. Elsewhere a process may use all. */
  public static BitSet allowed() {
    BitSet cores = new BitSet();
    try {
      for (String line : Files.readAllLines(Path.of("/proc/self/status"))) {
        if (line.startsWith(FIELD)) {
          BigInteger mask =
              new BigInteger(line.substring(FIELD.length()).strip().replace(",", ""), 16);
          IntStream.range(0, mask.bitLength()).filter(mask::testBit).forEach(cores::set);
        }
      }
    } catch (IOException e) {
      cores.set(0, Runtime.getRuntime().availableProcessors());
    }
    return cores;
  }
}
