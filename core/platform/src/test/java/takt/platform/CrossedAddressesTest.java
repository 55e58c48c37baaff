package takt.platform;

import static org.assertj.core.api.Assertions.assertThat;
import static takt.platform.TestNode.next;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import takt.platform.ClusterSettings.Transport;
import takt.platform.TestNode.Break;

/** A name leads to another node than its own. Here a proxy stands for the stale entry in DNS. */
class CrossedAddressesTest {
  private static final String NO_MEMBER = "127.0.0.1:1";

  @TempDir Path dir;
  private final Secret secret = Secret.generate();
  private final Ports ports = new Ports(Set.of());
  private final List<AutoCloseable> opened = new ArrayList<>(List.of(ports));

  @AfterEach
  void close() throws Exception {
    for (AutoCloseable each : opened) {
      each.close();
    }
  }

  @Test
  void aNodeRefusesACallForAnotherAndKeepsItsOwnLink() throws Exception {
    TestNode a = node(NO_MEMBER, freeAddress());
    TestNode b = node(NO_MEMBER, freeAddress());
    a.send(b.address(), new byte[] {1});
    next(b.messages);

    String other = wayTo(b.address());
    a.send(other, new byte[] {2});
    assertThat(next(a.breaks)).isEqualTo(new Break(other, true));
    b.send(a.address(), new byte[] {3});
    assertThat(next(a.messages).from()).isEqualTo(b.address());
    assertThat(b.messages).isEmpty();
    assertThat(b.breaks).isEmpty();
  }

  @Test
  void aNodeDoesNotTakeItselfForAnother() throws Exception {
    TestNode node = node(NO_MEMBER, freeAddress());
    assertRefused(node, wayTo(node.address()), node);
  }

  @Test
  void aMemberRefusesMembersAndClientsThatMeantAnother() throws Exception {
    String first = freeAddress();
    String second = wayTo(first);
    String third = freeAddress();
    String members = String.join(",", first, second, third);
    TestNode member = node(members, first);
    assertRefused(node(members, third), second, member);
    assertRefused(client(members), second, member);
  }

  @Test
  void aWorkerRefusesACallForAMember() throws Exception {
    TestNode worker = node(NO_MEMBER, freeAddress());
    String member = wayTo(worker.address());
    assertRefused(client(member), member, worker);
  }

  @Test
  void aClientReachesAMemberByAnyNamesAndHearsEachByItself() throws Exception {
    String own = freeAddress();
    TestNode member = node(own, own);
    List<String> names = List.of(wayTo(own), own.replace(HostAndPort.LOOPBACK, "localhost"), own);
    TestNode client = client(String.join(",", names));
    List<String> callers = new ArrayList<>();
    for (String name : names) {
      client.send(name, new byte[] {1});
      callers.add(next(member.messages).from());
    }
    for (int i = 0; i < names.size(); i++) {
      member.send(callers.get(i), new byte[] {2});
      assertThat(next(client.messages).from()).isEqualTo(names.get(i));
    }
  }

  @Test
  void aMemberReachesAnotherThroughAProxyThatOnlyItsOwnListNames() throws Exception {
    String first = freeAddress();
    String second = freeAddress();
    String proxy = wayTo(first);
    TestNode member = node(first + "," + second, first);
    node(proxy + "," + second, second).send(proxy, new byte[] {1});
    assertThat(next(member.messages).from()).isEqualTo(second);
  }

  private static void assertRefused(TestNode dialer, String name, TestNode reached)
      throws InterruptedException {
    dialer.send(name, new byte[] {1});
    assertThat(next(dialer.breaks)).isEqualTo(new Break(name, true));
    assertThat(reached.messages).isEmpty();
  }

  private String freeAddress() {
    return HostAndPort.loopback(ports.take(1)).toString();
  }

  private String wayTo(String address) throws IOException {
    return keep(new StallingProxy(HostAndPort.parse(address), (proxy, bytes) -> {}))
        .endpoint()
        .toString();
  }

  private TestNode node(String members, String address) {
    return keep(
        new TestNode(
            access(members), dir.resolve("node" + opened.size()), HostAndPort.parse(address)));
  }

  private TestNode client(String members) {
    return keep(new TestNode(access(members)));
  }

  private Access access(String members) {
    return new Access(
        new ClusterSettings(members, 3, Transport.LOOPBACK),
        secret,
        Optional.empty(),
        Optional.empty());
  }

  private <T extends AutoCloseable> T keep(T resource) {
    opened.add(resource);
    return resource;
  }
}
