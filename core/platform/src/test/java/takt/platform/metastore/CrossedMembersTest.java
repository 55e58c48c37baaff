package takt.platform.metastore;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import takt.base.DiskSpace;
import takt.base.Messenger;
import takt.platform.Access;
import takt.platform.ClusterSettings;
import takt.platform.ClusterSettings.Transport;
import takt.platform.HostAndPort;
import takt.platform.Ports;
import takt.platform.RealWorld;
import takt.platform.Secret;
import takt.platform.metastore.Inquiry.Answer;
import takt.platform.metastore.Inquiry.Phase;
import takt.platform.metastore.Inquiry.Question;
import takt.platform.metastore.Inquiry.Report;

/** One member's answers come under two names, as they would if a link were crossed. */
class CrossedMembersTest {
  private static final long LIMIT_MS = 1_000;

  @TempDir Path dir;
  private final Ports ports = new Ports(Set.of());
  private final List<HostAndPort> members =
      Stream.generate(() -> HostAndPort.loopback(ports.take(1))).limit(3).toList();
  private final Access access =
      new Access(
          new ClusterSettings(
              members.stream().map(HostAndPort::toString).collect(Collectors.joining(",")),
              3,
              Transport.LOOPBACK),
          Secret.generate(),
          Optional.empty(),
          Optional.empty());
  private final List<RealWorld> worlds = new ArrayList<>();

  @AfterEach
  void close() throws Exception {
    worlds.forEach(RealWorld::close);
    ports.close();
  }

  @Test
  void aMemberCreditsAnAnswerOnlyToTheOneThatGaveIt() {
    answerAt(0, MemberStatus.id(0));
    answerAt(2, MemberStatus.id(0));
    assertThat(heardBy(member(1), 1)).containsExactly(0);
  }

  @Test
  void aClientCountsNoMemberTwice() {
    answerAt(0, MemberStatus.id(1));
    answerAt(2, MemberStatus.id(1));
    worlds.add(RealWorld.client(access, failure -> {}));
    assertThat(heardBy(worlds.get(2), 1)).hasSize(1);
  }

  @Test
  void membersThatGiveNoNameCount() {
    answerAt(0, "");
    answerAt(2, "");
    assertThat(heardBy(member(1), 2)).containsOnly(0, 2);
  }

  /** The second census with enough answers, since links may open during the first. */
  private Set<Integer> heardBy(RealWorld world, int least) {
    Inquiry inquiry = world.call(() -> new Inquiry(world, new Messenger(world), members));
    return Stream.generate(() -> inquiry.ask(Set.of(0, 2), LIMIT_MS).keySet())
        .limit(60)
        .filter(heard -> heard.size() >= least)
        .skip(1)
        .findFirst()
        .orElseThrow();
  }

  private void answerAt(int place, String id) {
    RealWorld world = member(place);
    Report report = new Report(Phase.WAITING, MemberProgress.NONE, 0, HistoryOrigin.BLANK, 1, "");
    world.call(
        () -> {
          Messenger messenger = new Messenger(world);
          messenger.on(
              Question.class,
              (from, asked) ->
                  messenger.send(from, new Answer(asked.number(), report, DiskSpace.NONE, 0, id)));
          return messenger;
        });
  }

  private RealWorld member(int index) {
    HostAndPort address = members.get(index);
    RealWorld world =
        RealWorld.node(access, dir.resolve("member" + index), address, address, failure -> {});
    worlds.add(world);
    return world;
  }
}
