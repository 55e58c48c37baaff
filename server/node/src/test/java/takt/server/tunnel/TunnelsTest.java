package takt.server.tunnel;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.channels.SocketChannel;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import takt.base.Messenger;
import takt.base.Network;
import takt.platform.Daemons;

/** A worker and a coordinator on one loop, with real sockets at both ends. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TunnelsTest {
  private static final InetAddress HERE = InetAddress.getLoopbackAddress();

  private final ExecutorService loop = Executors.newSingleThreadExecutor(Daemons.named("loop"));
  private final Map<String, Network.Receiver> receivers = new ConcurrentHashMap<>();
  private final ServerSocket broker = new ServerSocket(0, 1, HERE);
  private final Tunnels worker = node("worker");
  private final byte[] sent = new byte[5 << 20];

  /** Which of the messages of over 100 bytes is lost, counted from 1. */
  private final AtomicInteger untilLoss = new AtomicInteger();

  TunnelsTest() throws IOException {
    node("coordinator");
    new SplittableRandom(1).nextBytes(sent);
  }

  @AfterEach
  void close() throws IOException {
    broker.close();
  }

  @Test
  void bytesPassBothWaysAndTheBrokersCloseIsPassedOn() throws Exception {
    try (Socket client = connect(broker.getLocalPort())) {
      var written = write(client);
      try (Socket far = broker.accept()) {
        assertThat(far.getInputStream().readNBytes(sent.length)).isEqualTo(sent);
        written.get();
        var answered = write(far);
        assertThat(client.getInputStream().readNBytes(sent.length)).isEqualTo(sent);
        answered.get();
      }
      assertThat(client.getInputStream().read()).isNegative();
    }
  }

  @Test
  void nothingIsDeliveredAfterALostMessage() throws Exception {
    untilLoss.set(3);
    try (Socket client = connect(broker.getLocalPort());
        Socket far = broker.accept()) {
      var unused = write(client);
      byte[] got = far.getInputStream().readAllBytes();

      assertThat(got.length).isLessThan(sent.length);
      assertThat(got).isEqualTo(Arrays.copyOf(sent, got.length));
    }
  }

  @Test
  void aConnectionThatTheCoordinatorCannotMakeEnds() throws Exception {
    try (Socket client = connect(-1)) {
      assertThat(client.getInputStream().read()).isNegative();
    }
  }

  private Socket connect(int port) throws IOException {
    try (ServerSocket door = new ServerSocket(0, 1, HERE)) {
      var near = SocketChannel.open(new InetSocketAddress(HERE, door.getLocalPort()));
      worker.carry(near, HERE.getHostAddress(), port);
      return door.accept();
    }
  }

  private CompletableFuture<Void> write(Socket socket) {
    CompletableFuture<Void> done = new CompletableFuture<>();
    Daemons.start(
        "writer",
        () -> {
          try {
            socket.getOutputStream().write(sent);
            done.complete(null);
          } catch (IOException e) {
            done.completeExceptionally(e);
          }
        });
    return done;
  }

  private Tunnels node(String name) {
    Network network =
        new Network() {
          @Override
          public String address() {
            return name;
          }

          @Override
          public void listen(Receiver receiver) {
            receivers.put(name, receiver);
          }

          @Override
          public void connect(String address) {}

          @Override
          public void send(String address, ByteBuf message) {
            if (message.readableBytes() <= 100 || untilLoss.decrementAndGet() != 0) {
              receivers.get(address).receive(name, message);
            }
            message.release();
          }
        };
    // A messenger needs its loop only for messages to itself.
    Messenger messenger = new Messenger(null, network, UnpooledByteBufAllocator.DEFAULT);
    return new Tunnels(
        loop, new SplittableRandom(1), messenger, answer -> answer.accept(List.of("coordinator")));
  }
}
