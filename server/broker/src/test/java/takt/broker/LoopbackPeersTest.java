package takt.broker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@EnabledOnOs(OS.LINUX)
@Timeout(120)
class LoopbackPeersTest {
  private static final Path THREADS_IO = Path.of("/proc/thread-self/io");
  private static final String ESTABLISHED = "01";
  private static final String CONNECTING = "02";
  private static final String CLOSING = "04";
  private static final String CLOSED = "05";

  private final List<Closeable> opened = new ArrayList<>();
  private final Queue<Runnable> readings = new ArrayDeque<>();
  private ServerSocketChannel listener;
  private LoopbackPeers peers;
  @TempDir Path proc;

  @BeforeEach
  void listen() throws IOException {
    listener = closeLater(ServerSocketChannel.open());
    listener.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    Files.createDirectory(proc.resolve("net"));
    Files.writeString(proc.resolve("status"), "Name:\tjava\nUid:\t1000\t1000\t1000\t1000\n");
    peers = new LoopbackPeers(proc, LoopbackPeers::isInAnotherNamespace, readings::add);
  }

  @AfterEach
  void close() throws IOException {
    for (Closeable each : opened) {
      each.close();
    }
  }

  /** Linux soon lists a socket that its process has closed as root's, whoever had it. */
  @Test
  void aPeerCountsOnlyWhileItsUserIsListed() throws Exception {
    assertThat(new LoopbackPeers().mayObey(acceptOneWhoseUserIsForgotten()).get()).isFalse();
    connect();
    assertThat(new LoopbackPeers().mayObey(accept()).get()).isTrue();
  }

  /** A client that waits for any answer is heard, also if it has sent all that it will. */
  @Test
  void theOwnerIsHeardAfterItsLastByteForAsLongAsItWaitsForAnAnswer() throws Exception {
    Socket owner = connectFrom(reservePort());
    owner.getOutputStream().write(1);
    owner.shutdownOutput();
    SocketChannel accepted = accept();
    ByteBuffer sent = ByteBuffer.allocate(2);
    while (accepted.read(sent) >= 0) {
      Thread.onSpinWait();
    }
    assertThat(sent.position()).isOne();

    assertThat(new LoopbackPeers().mayObey(accepted).get()).isTrue();
  }

  @Test
  void aConnectionIsLetInWithoutReadingAboutTheMachinesOtherSockets() throws Exception {
    assumeTrue(SocketLookUp.ifItWorks().isPresent() && Files.exists(THREADS_IO));
    var direct = new LoopbackPeers(Runnable::run);
    long bytes = 0;
    for (int open = 0; open < 200; open++) {
      connect();
      long before = bytesRead();
      assertThat(direct.mayObey(accept())).isCompletedWithValue(true);
      bytes = bytesRead() - before;
    }
    assertThat(bytes).as("bytes read for the last connection").isLessThan(10_000);
  }

  @Test
  void theOwnersListenerOnAPeersPortDoesNotCountForIt() throws IOException {
    var lookUp = SocketLookUp.ifItWorks();
    assumeTrue(lookUp.isPresent());
    var gone =
        new SocketLists.Ends(
            (InetSocketAddress) listener.getLocalAddress(), (InetSocketAddress) reservePort());
    assertThat(lookUp.orElseThrow().areOwners(Set.of(gone))).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"1000, true", "0, true", "65534, false", "100, false"})
  void onlyTheOwnerAndRootAreLetIn(int user, boolean letIn) throws IOException {
    list(row(connect(), ESTABLISHED, user, 77));

    assertThat(verdict(accept())).isEqualTo(letIn);
  }

  @ParameterizedTest
  @CsvSource({"1000, true", "0, false", "65534, false"})
  void aClosedSocketCountsIfItStillNamesTheOwner(int user, boolean letIn) throws IOException {
    list(row(connect(), CLOSING, user, 0));

    assertThat(verdict(accept())).isEqualTo(letIn);
  }

  @Test
  void aResetConnectionDoesNotGetTheVerdictOfTheNextFromItsPort() throws IOException {
    SocketAddress port = reservePort();
    Socket stranger = connectFrom(port);
    SocketChannel first = accept();
    reset(stranger);
    list(row(connectFrom(port), ESTABLISHED, 1000, 77));

    assertThat(verdict(first)).as("the reset one").isFalse();
    assertThat(verdict(accept())).as("the next").isTrue();
  }

  @Test
  void norDoesOneThatIsResetWhileItIsLookedUp() throws IOException {
    SocketAddress port = reservePort();
    Socket stranger = connectFrom(port);
    CompletableFuture<Boolean> verdict = peers.mayObey(accept());
    reset(stranger);
    list(row(connectFrom(port), ESTABLISHED, 1000, 77));
    finishReadings();

    assertThat(verdict).isCompletedWithValue(false);
  }

  /** A stranger's closed socket can expire, while the one that was accepted for it still waits. */
  @Test
  void theOwnersAttemptToConnectFromAPeersPortDoesNotCountForIt() throws IOException {
    list(row(connect(), CONNECTING, 1000, 77));

    assertThat(verdict(accept())).isFalse();
  }

  @Test
  void aResetConnectionCostsNoReading() throws IOException {
    Socket client = connect();
    SocketChannel accepted = accept();
    reset(client);
    try (Selector selector = Selector.open()) {
      accepted.register(selector, SelectionKey.OP_CONNECT);
      selector.select();
    }

    assertThat(peers.mayObey(accepted)).isCompletedWithValue(false);
    assertThat(readings).isEmpty();
  }

  @Test
  void oneReadingAnswersAllThatItListsAndTheOthersAreLookedUpAgain() throws IOException {
    Socket skipped = connect();
    CompletableFuture<Boolean> first = peers.mayObey(accept());
    String owners = row(connect(), ESTABLISHED, 1000, 77);
    CompletableFuture<Boolean> second = peers.mayObey(accept());
    list(owners + row(connect(), ESTABLISHED, 65534, 78));
    CompletableFuture<Boolean> third = peers.mayObey(accept());
    readings.remove().run();

    assertThat(first).isNotDone();
    assertThat(second).isCompletedWithValue(true);
    assertThat(third).isCompletedWithValue(false);
    list(row(skipped, ESTABLISHED, 1000, 79));
    finishReadings();
    assertThat(first).isCompletedWithValue(true);
  }

  @Test
  void aReadingCountsForNoConnectionThatIsAcceptedLater() throws IOException {
    Socket one = connect();
    SocketChannel first = accept();
    Socket other = connect();
    list(row(one, ESTABLISHED, 1000, 77) + row(other, ESTABLISHED, 1000, 78));
    assertThat(verdict(first)).isTrue();
    list("");

    assertThat(verdict(accept())).isFalse();
    assertThat(verdict(first)).isFalse();
  }

  @Test
  void aClosedSocketThatHadThePortBeforeDoesNotCountAgainstAPeer() throws IOException {
    Socket one = connect();
    SocketChannel first = accept();
    Socket other = connect();
    list(row(one, ESTABLISHED, 1000, 77) + row(other, CLOSED, 0, 0));
    assertThat(verdict(first)).isTrue();
    list(row(other, ESTABLISHED, 1000, 78));

    assertThat(verdict(accept())).isTrue();
  }

  @Test
  void aPeerThatNoListHasIsLetInOnlyFromAnotherNamespace() throws IOException {
    connect();
    SocketChannel accepted = accept();
    list("");

    assertThat(verdict(accepted)).isFalse();
    peers = new LoopbackPeers(proc, address -> true, readings::add);
    assertThat(verdict(accepted)).isTrue();
  }

  private static long bytesRead() throws IOException {
    return Long.parseLong(Files.readAllLines(THREADS_IO).get(0).replace("rchar: ", ""));
  }

  private boolean verdict(SocketChannel accepted) {
    CompletableFuture<Boolean> verdict = peers.mayObey(accepted);
    finishReadings();
    return verdict.join();
  }

  private void finishReadings() {
    while (!readings.isEmpty()) {
      readings.remove().run();
    }
  }

  /** With a linger, closing waits for the acknowledgement, until which Linux may name the user. */
  private SocketChannel acceptOneWhoseUserIsForgotten() throws IOException {
    try (Socket client = connect()) {
      client.setSoLinger(true, 100);
    }
    return accept();
  }

  private SocketChannel accept() throws IOException {
    SocketChannel accepted = closeLater(listener.accept());
    accepted.configureBlocking(false);
    return accepted;
  }

  private Socket connect() throws IOException {
    return connectFrom(reservePort());
  }

  private Socket connectFrom(SocketAddress port) throws IOException {
    Socket client = bind(port);
    client.connect(listener.getLocalAddress());
    return client;
  }

  /** The system gives it to nobody else, also between two connections. */
  private SocketAddress reservePort() throws IOException {
    return bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0)).getLocalSocketAddress();
  }

  private Socket bind(SocketAddress address) throws IOException {
    Socket socket = closeLater(new Socket());
    socket.setReuseAddress(true);
    socket.bind(address);
    return socket;
  }

  private static void reset(Socket client) throws IOException {
    client.setSoLinger(true, 0);
    client.close();
  }

  private <T extends Closeable> T closeLater(T closeable) {
    opened.add(closeable);
    return closeable;
  }

  private void list(String rows) throws IOException {
    Files.writeString(proc.resolve("net/tcp"), "  sl  local_address rem_address\n" + rows);
  }

  private String row(Socket client, String state, int user, int inode) {
    int host =
        ByteBuffer.wrap(client.getInetAddress().getAddress())
            .order(ByteOrder.nativeOrder())
            .getInt();
    return "   0: %08X:%04X %08X:%04X %s 00000000:00000000 00:00000000 00000000 %5d        0 %d 1\n"
        .formatted(host, client.getLocalPort(), host, client.getPort(), state, user, inode);
  }
}
