package takt.platform.metastore;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import takt.base.DiskSpace;
import takt.base.Messenger;
import takt.platform.Access;
import takt.platform.Daemons;
import takt.platform.HostAndPort;
import takt.platform.RealWorld;
import takt.platform.metastore.Inquiry.Phase;
import takt.platform.metastore.Inquiry.Report;

/** Asks the metastore's members whether they are alive, and which one leads. */
public final class MemberProbe {
  private static final long LIMIT_MS = 1_500;
  private static final long SECOND_LIMIT_MS = 2_500;
  private static final long WATCH_MS = 2_000;

  private MemberProbe() {}

  /** Blocks for a few seconds at most. A user's own ZooKeeper has no members that Takt can ask. */
  public static List<MemberStatus> askAll(Access access) {
    if (access.settings().ownZooKeeper()) {
      return List.of();
    }
    List<HostAndPort> members = access.settings().members();
    try (RealWorld world = open(access)) {
      Inquiry inquiry = inquiry(world, members);
      Map<Integer, Report> reports =
          gather(members.size(), limitMs -> inquiry.ask(all(members), limitMs));
      return IntStream.range(0, members.size())
          .mapToObj(i -> status(MemberStatus.id(i), members.get(i).toString(), reports.get(i)))
          .toList();
    }
  }

  /** If most are silent, the asker may be the slow one, as a new process on busy cores is. */
  static <T> Map<Integer, T> gather(int members, LongFunction<Map<Integer, T>> askWithin) {
    Map<Integer, T> answers = new HashMap<>(askWithin.apply(LIMIT_MS));
    if (2 * answers.size() <= members) {
      answers.putAll(askWithin.apply(SECOND_LIMIT_MS));
    }
    return answers;
  }

  /** Tells every few seconds, from a thread of its own, of the disks of the members that answer. */
  public static void watchDisks(Access access, Consumer<Map<String, DiskSpace>> listener) {
    if (access.settings().ownZooKeeper()) {
      return;
    }
    List<HostAndPort> members = access.settings().members();
    Inquiry inquiry = inquiry(open(access), members);
    Runnable look =
        () ->
            listener.accept(
                inquiry.ask(all(members), LIMIT_MS).keySet().stream()
                    .collect(Collectors.toMap(MemberStatus::id, inquiry::spaceOf)));
    var unused =
        Executors.newSingleThreadScheduledExecutor(Daemons.named("metastore-disks"))
            .scheduleWithFixedDelay(look, 0, WATCH_MS, TimeUnit.MILLISECONDS);
  }

  private static RealWorld open(Access access) {
    return RealWorld.client(
        access, e -> LoggerFactory.getLogger(MemberProbe.class).error("A probe failed", e));
  }

  private static Inquiry inquiry(RealWorld world, List<HostAndPort> members) {
    return world.call(() -> new Inquiry(world, new Messenger(world), members));
  }

  private static Set<Integer> all(List<HostAndPort> members) {
    return IntStream.range(0, members.size()).boxed().collect(Collectors.toSet());
  }

  private static MemberStatus status(String id, String address, @Nullable Report report) {
    if (report == null) {
      return new MemberStatus(id, address, 0, "", false, false, false, false);
    }
    Phase phase = report.phase();
    return new MemberStatus(
        id,
        address,
        report.pid(),
        report.dir(),
        true,
        phase.isServing(),
        phase == Phase.LEADING,
        phase == Phase.UNWRITABLE);
  }
}
