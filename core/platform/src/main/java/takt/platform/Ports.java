package takt.platform;

import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * Chooses loopback ports for nodes that will keep them. They lie outside the range from which the
 * system gives ports to outgoing connections, which would otherwise take one while its node is
 * down.
 *
 * <p>Ports come in blocks, and a block's first port is only ever a token: whoever listens on it is
 * choosing from that block. Two clusters that start at once therefore never choose the same port.
 */
public final class Ports implements AutoCloseable {
  private static final int BLOCK = 32;
  private static final int LOWEST = 10_016;
  private static final int USUAL_EPHEMERAL_START = 32_768;
  private static final int TRIES = 2_000;

  private final List<ServerSocket> tokens = new ArrayList<>();
  private final Set<Integer> taken;
  private int next;
  private int end;

  /** {@code taken} are ports that belong to nodes that may not be running. */
  public Ports(Set<Integer> taken) {
    this.taken = taken;
  }

  /** The first of {@code count} free ports in a row. Bind them before closing this. */
  public int take(int count) {
    if (next + count > end) {
      claimBlock();
    }
    next += count;
    return next - count;
  }

  private void claimBlock() {
    int[] ephemeral = ephemeralRange();
    int[] blocks =
        IntStream.iterate(LOWEST, first -> first + BLOCK <= 65_536, first -> first + BLOCK)
            .filter(first -> first + BLOCK <= ephemeral[0] || first > ephemeral[1])
            .toArray();
    for (int left = TRIES; left > 0; left--) {
      ThreadLocalRandom random = ThreadLocalRandom.current();
      // Some machines give the whole range to outgoing connections. Then any block must do.
      int first =
          blocks.length > 0
              ? blocks[random.nextInt(blocks.length)]
              : LOWEST + BLOCK * random.nextInt(500);
      try {
        tokens.add(listen(first));
      } catch (IOException e) {
        continue;
      }
      if (IntStream.range(first + 1, first + BLOCK)
          .allMatch(p -> !taken.contains(p) && isFree(p))) {
        next = first + 1;
        end = first + BLOCK;
        return;
      }
    }
    throw new SetupException("found no " + BLOCK + " free ports in a row; stop some clusters");
  }

  /** Whether a node could listen on this loopback port now. */
  public static boolean isFree(int port) {
    try {
      listen(port).close();
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  private static ServerSocket listen(int port) throws IOException {
    return new ServerSocket(port, 1, HostAndPort.loopback(port).resolve().getAddress());
  }

  private static int[] ephemeralRange() {
    try {
      String[] range =
          Files.readAllLines(Path.of("/proc/sys/net/ipv4/ip_local_port_range"))
              .get(0)
              .split("\\s+", -1);
      return new int[] {Integer.parseInt(range[0]), Integer.parseInt(range[1])};
    } catch (IOException e) {
      return new int[] {USUAL_EPHEMERAL_START, 65_535};
    }
  }

  @Override
  public void close() throws IOException {
    for (ServerSocket token : tokens) {
      token.close();
    }
  }
}
