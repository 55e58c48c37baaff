package takt.cli.jobs;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.ZooKeeper;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import takt.client.ClusterStatus;
import takt.platform.HostAndPort;

/** Finds every port on which the cluster's processes listen, and tries each in its own protocol. */
@ExtendWith(Shared.class)
@Timeout(120)
class PortsTest {
  private static final int CHALLENGE_BYTES = 21;

  @Test
  void noPortDoesAnythingWithoutTheSecretButAnswerAHealthCheck() throws Exception {
    List<ClusterStatus.Node> nodes = Shared.client().status().nodes();
    assertThat(nodes)
        .extracting(ClusterStatus.Node::role)
        .contains("metastore", "coordinator", "worker");
    for (ClusterStatus.Node node : nodes) {
      Set<Integer> untried = listeningPorts(Shared.cluster().pid(node.id()).orElseThrow());
      int port = HostAndPort.parse(node.address()).port();
      assertThat(untried.remove(port)).as(node.id()).isTrue();
      assertThat(answer(port, new byte[304])).startsWith("TAKT").hasSize(CHALLENGE_BYTES);

      if (node.role().equals("coordinator")) {
        assertThat(untried).as(node.id()).hasSize(1);
        tryHttp(untried.iterator().next());
        untried.clear();
      } else if (node.role().equals("metastore")) {
        if (untried.remove(port + 1)) {
          tryToFollow(port + 1);
        }
        assertThat(untried).as(node.id()).contains(port + 2, port + 3);
        tryToVote(port + 2);
        tryZooKeeper(port + 3);
        untried.removeAll(Set.of(port + 2, port + 3));
      }
      assertThat(untried).as("unknown ports of " + node.id()).isEmpty();
    }
  }

  private static void tryHttp(int port) throws IOException {
    for (String request : List.of("GET /", "GET /metrics", "POST /v1/jobs", "POST /v1/ingest/a")) {
      assertThat(answer(port, request + " HTTP/1.0\r\n\r\n")).startsWith("HTTP/1.1 401");
    }
    assertThat(answer(port, "GET /health HTTP/1.0\r\n\r\n")).startsWith("HTTP/1.1 200");
  }

  /** A follower's first packet, to which a leader would answer with its epoch. */
  private static void tryToFollow(int port) throws IOException {
    ByteBuffer packet = ByteBuffer.allocate(40).putInt(11).putLong(0).putInt(20);
    packet.putLong(9).putInt(0x10000).putLong(0).putInt(-1);
    assertThat(answer(port, packet.array())).isEmpty();
  }

  /** A greeting as server 9 and a vote, to which a member would answer with its own. */
  private static void tryToVote(int port) throws IOException {
    ByteBuffer packets = ByteBuffer.allocate(40).putLong(9).putInt(28);
    assertThat(answer(port, packets.putInt(0).putLong(9).putLong(0).putLong(1).array())).isEmpty();
  }

  /** Its two health checks are {@code ruok} and {@code srvr}, which cannot be switched off. */
  private static void tryZooKeeper(int port) throws Exception {
    for (String word :
        "conf cons crst dirs dump envi gtmk hash mntr srst stat wchp".split(" ", -1)) {
      assertThat(answer(port, word)).contains("not in the whitelist");
    }
    try (ZooKeeper stranger = new ZooKeeper("127.0.0.1:" + port, 10_000, event -> {})) {
      stranger.addAuthInfo("digest", "takt:guess".getBytes(ISO_8859_1));
      assertThatThrownBy(() -> stranger.getChildren("/", false))
          .isInstanceOf(KeeperException.SessionClosedRequireAuthException.class);
    }
  }

  private static String answer(int port, String request) throws IOException {
    return answer(port, request.getBytes(ISO_8859_1));
  }

  /** All that comes until the node hangs up, which it must. */
  private static String answer(int port, byte[] request) throws IOException {
    var answer = new ByteArrayOutputStream();
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      socket.setSoTimeout(20_000);
      socket.getOutputStream().write(request);
      try {
        socket.getInputStream().transferTo(answer);
      } catch (SocketException reset) {
        // It hung up without reading all of the request.
      }
    }
    return answer.toString(ISO_8859_1);
  }

  private static Set<Integer> listeningPorts(long pid) throws IOException {
    Path process = Path.of("/proc", Long.toString(pid));
    Set<String> open = new HashSet<>();
    try (Stream<Path> descriptors = Files.list(process.resolve("fd"))) {
      for (Path descriptor : descriptors.toList()) {
        try {
          open.add(Files.readSymbolicLink(descriptor).toString());
        } catch (NoSuchFileException closedMeanwhile) {
          // A listening socket stays.
        }
      }
    }
    List<String> sockets = new ArrayList<>();
    for (Path table : List.of(process.resolve("net/tcp"), process.resolve("net/tcp6"))) {
      sockets.addAll(Files.exists(table) ? Files.readAllLines(table) : List.of());
    }
    return sockets.stream()
        .map(line -> line.strip().split("[ :]+"))
        .filter(cells -> cells[5].equals("0A") && open.contains("socket:[" + cells[13] + "]"))
        .map(cells -> Integer.parseInt(cells[2], 16))
        .collect(toSet());
  }
}
