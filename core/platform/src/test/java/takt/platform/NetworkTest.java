package takt.platform;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static takt.platform.TestNode.next;

import io.netty.buffer.Unpooled;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import takt.platform.ClusterSettings.Transport;
import takt.platform.TestNode.Break;

class NetworkTest {
  @TempDir static Path clusters;
  static Access plain;
  static Access tls;

  @TempDir Path dir;
  private final List<TestNode> nodes = new ArrayList<>();

  @BeforeAll
  static void makeClusters() {
    plain = cluster("plain", Transport.LOOPBACK);
    tls = cluster("tls", Transport.TLS);
  }

  private static Access cluster(String name, Transport transport) {
    return Access.create(
        clusters.resolve(name), new ClusterSettings("127.0.0.1:1", 3, transport), List.of());
  }

  private TestNode node(Access access) {
    return node(access, HostAndPort.loopback(0));
  }

  private TestNode node(Access access, HostAndPort endpoint) {
    return keep(new TestNode(access, dir.resolve("node" + nodes.size()), endpoint));
  }

  private TestNode keep(TestNode node) {
    nodes.add(node);
    return node;
  }

  @AfterEach
  void closeNodes() {
    nodes.forEach(TestNode::close);
    nodes.forEach(node -> assertThat(node.failures).isEmpty());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void messagesOfAnySizeArriveWholeAndInOrder(boolean encrypted) throws Exception {
    TestNode a = node(encrypted ? tls : plain);
    TestNode b = node(encrypted ? tls : plain);
    Random random = new Random(1);
    List<byte[]> sent = new ArrayList<>();
    for (int i = 0; i < 600; i++) {
      byte[] bytes = new byte[i == 300 ? 20 << 20 : random.nextInt(1 << random.nextInt(20))];
      random.nextBytes(bytes);
      sent.add(bytes);
    }
    a.onLoop(
        () -> sent.forEach(m -> a.world.network().send(b.address(), Unpooled.wrappedBuffer(m))));
    for (byte[] bytes : sent) {
      TestNode.Message got = next(b.messages);
      assertThat(got.from()).isEqualTo(a.address());
      assertThat(Arrays.mismatch(got.bytes(), bytes)).isEqualTo(-1);
    }
  }

  @Test
  void aClientGetsRepliesOverItsOwnConnection() throws Exception {
    TestNode node = node(plain);
    TestNode client = keep(new TestNode(plain));
    client.send(node.address(), new byte[] {1});
    node.send(next(node.messages).from(), new byte[] {2});
    assertThat(next(client.messages).bytes()).containsExactly(2);

    client.close();
    assertThat(next(node.breaks).address()).isEqualTo(client.address());
  }

  @RepeatedTest(10)
  void nodesThatAllDialAtOnceLoseNothingAndSeeNoBreak() throws Exception {
    for (int i = 0; i < 12; i++) {
      node(plain);
    }
    for (int round = 0; round < 5; round++) {
      for (TestNode from : nodes) {
        from.world
            .loop()
            .execute(
                () ->
                    nodes.stream()
                        .filter(to -> !to.equals(from))
                        .forEach(
                            to -> from.world.network().send(to.address(), Unpooled.copyInt(7))));
      }
    }
    for (TestNode node : nodes) {
      for (int i = 0; i < 5 * 11; i++) {
        next(node.messages);
      }
      assertThat(node.breaks).isEmpty();
    }
  }

  @Test
  void aDeadPeerIsReportedAndReachedAgainWhenItReturns() throws Exception {
    try (Ports ports = new Ports(Set.of())) {
      HostAndPort place = HostAndPort.loopback(ports.take(1));
      TestNode a = node(plain);
      TestNode b = node(plain, place);
      a.send(b.address(), new byte[] {1});
      next(b.messages);
      b.close();
      assertThat(next(a.breaks)).isEqualTo(new Break(place.toString(), false));
      a.send(b.address(), new byte[] {2});
      assertThat(next(a.breaks)).isEqualTo(new Break(place.toString(), true));

      TestNode again = node(plain, place);
      a.send(again.address(), new byte[] {3});
      assertThat(next(again.messages).bytes()).containsExactly(3);
    }
  }

  @Test
  void aNodeWithAnotherSecretIsNotHeard() throws Exception {
    TestNode node = node(plain);
    TestNode stranger = node(cluster("other", Transport.LOOPBACK));
    stranger.send(node.address(), new byte[] {1});
    assertThat(next(stranger.breaks).refused()).isFalse();
    assertThat(node.messages).isEmpty();
  }

  @Test
  void theSecretWithAnotherAuthoritysCertificateIsNotEnough() throws Exception {
    cluster("forged", Transport.TLS);
    for (String file : List.of(Access.SECRET_FILE, Tls.AUTHORITY_FILE)) {
      Files.copy(
          clusters.resolve("tls").resolve(file),
          clusters.resolve("forged").resolve(file),
          StandardCopyOption.REPLACE_EXISTING);
    }
    TestNode node = node(tls);
    TestNode stranger = keep(new TestNode(Access.open(clusters.resolve("forged"))));
    stranger.send(node.address(), new byte[] {1});
    next(stranger.breaks);
    assertThat(node.messages).isEmpty();
  }

  @Test
  void noiseGetsOnlyAChallengeAndIsHungUpOn() throws Exception {
    TestNode node = node(plain);
    byte[] noise = new byte[304];
    new Random(2).nextBytes(noise);
    try (Socket socket = new Socket()) {
      socket.connect(HostAndPort.parse(node.address()).resolve());
      socket.getOutputStream().write(noise);
      assertThat(socket.getInputStream().readAllBytes()).hasSize(21);
    }
    assertThat(node.messages).isEmpty();
  }

  @Test
  void aClusterWithoutCertificatesListensOnlyOnLoopback() {
    assertThatThrownBy(() -> node(plain, new HostAndPort("0.0.0.0", 0)))
        .isInstanceOf(SetupException.class)
        .hasMessageContaining("takt cluster init");
  }

  @Test
  void aFullLinkDropsMessagesButAlwaysFitsOneBigOne() {
    SendBacklog backlog = new SendBacklog();
    assertThat(backlog.admit(1 << 30)).isTrue();
    assertThat(backlog.admit(200 << 20)).isTrue();
    assertThat(backlog.admit(100 << 20)).isFalse();
    assertThat(backlog.admit(30)).isTrue();
    backlog.sent(1 << 30);
    assertThat(backlog.admit(100 << 20)).isTrue();
    assertThat(backlog.admit(100 << 20)).isFalse();
  }
}
