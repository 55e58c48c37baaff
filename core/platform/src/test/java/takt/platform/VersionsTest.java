package takt.platform;

import static org.assertj.core.api.Assertions.assertThat;
import static takt.platform.TestNode.next;

import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.net.Socket;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import takt.base.ClusterId;
import takt.base.Protocol;
import takt.platform.ClusterSettings.Transport;

/** A node of this build meets others, over real sockets. */
class VersionsTest {
  @TempDir Path dir;
  private Access access;
  private TestNode node;
  private TestNode peer;
  private final BlockingQueue<String> denials = new LinkedBlockingQueue<>();

  @BeforeEach
  void start() {
    var settings = new ClusterSettings("127.0.0.1:1", 3, Transport.LOOPBACK);
    access = Access.create(dir.resolve("keys"), settings, List.of());
    node = new TestNode(access, dir.resolve("node"), HostAndPort.loopback(0));
    peer = new TestNode(access);
  }

  @AfterEach
  void stop() {
    peer.close();
    node.close();
    assertThat(node.failures).isEmpty();
  }

  @Test
  void aBuildWithAVersionInCommonIsHeard() throws Exception {
    sendFrom(new Protocol(Protocol.VERSION, Protocol.VERSION + 3));
    assertThat(next(node.messages).bytes()).hasSize(4);
  }

  @Test
  void theLastReleaseRunsBesideThisBuild() {
    assertThat(Protocol.OF_THIS_BUILD.agreedWith(new Protocol(4, 5)))
        .as("the version in common with the last release")
        .isPresent();
  }

  @Test
  void aBuildFromBeforeThisHandshakeIsToldApartByItsNonce() throws Exception {
    NettyNetwork older = networkOf(new Protocol(4, 4));
    older.bind(HostAndPort.loopback(0), HostAndPort.loopback(0));
    peer.onLoop(() -> older.listen(peer));
    NettyNetwork own = networkOf(Protocol.OF_THIS_BUILD);
    own.onDenial(denials::add);
    peer.onLoop(() -> own.send(older.address(), Unpooled.wrappedBuffer(new byte[] {1})));

    assertThat(next(denials)).contains("an earlier release", "version 4", "upgrade it");
    assertThat(peer.messages).isEmpty();
  }

  @Test
  void aBuildWithNoneIsToldWhichSideToUpgrade() throws Exception {
    sendFrom(new Protocol(200, 201));
    assertThat(next(denials))
        .contains("an earlier release", "this one has versions 200 to 201", "upgrade it");
    assertThat(node.messages).isEmpty();
  }

  @Test
  void aNodeOfAnotherClusterIsRefusedThoughItHasTheSecret() throws Exception {
    node.onLoop(() -> node.world.joined(new ClusterId(1)));
    sendFrom(Protocol.OF_THIS_BUILD, new ClusterId(2));
    assertThat(next(denials)).contains("belongs to cluster 0000000000000001");
    assertThat(node.messages).isEmpty();

    sendFrom(Protocol.OF_THIS_BUILD, new ClusterId(1));
    assertThat(next(node.messages).bytes()).hasSize(4);
  }

  @Test
  void aPeerThatNamesNoVersionIsHungUpOnAfterTheHandshake() throws Exception {
    try (Socket socket = new Socket()) {
      socket.connect(HostAndPort.parse(node.address()).resolve());
      byte[] challenge = Arrays.copyOfRange(socket.getInputStream().readNBytes(21), 5, 21);
      byte[] nonce = new byte[16];
      byte[] name = {'x'};
      byte[] proof = access.secret().sign("dial", challenge, nonce, name);
      byte[] message = {0, 0, 0, 1, 7};
      socket
          .getOutputStream()
          .write(Unpooled.copiedBuffer(nonce, proof, new byte[] {1}, name, message).array());
      assertThat(socket.getInputStream().readAllBytes()).isEmpty();
    }
    assertThat(node.messages).isEmpty();
  }

  private NettyNetwork networkOf(Protocol protocol) {
    var loop = (NettyLoop) peer.world.loop();
    return new NettyNetwork(loop, ByteBufAllocator.DEFAULT, Runnable::run, access, protocol);
  }

  private void sendFrom(Protocol protocol) {
    sendFrom(protocol, ClusterId.NONE);
  }

  private void sendFrom(Protocol protocol, ClusterId cluster) {
    peer.onLoop(
        () -> {
          NettyNetwork network = networkOf(protocol);
          network.joined(cluster);
          network.onDenial(denials::add);
          network.send(node.address(), Unpooled.copyInt(7));
        });
  }
}
