package takt.platform.metastore;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import takt.base.Post;
import takt.platform.Access;
import takt.platform.Endpoint;
import takt.platform.RealWorld;
import takt.platform.metastore.Inquiry.Phase;
import takt.platform.metastore.Inquiry.Report;

/** Asks the metastore's members whether they are alive, and which one leads. */
public final class MemberProbe {
  private static final long LIMIT_MS = 1_500;

  private MemberProbe() {}

  /** Blocks for under two seconds. A user's own ZooKeeper has no members that Takt can ask. */
  public static List<MemberStatus> askAll(Access access) {
    if (access.settings().ownZooKeeper()) {
      return List.of();
    }
    List<Endpoint> members = access.settings().members();
    Set<Integer> all = IntStream.range(0, members.size()).boxed().collect(Collectors.toSet());
    try (RealWorld world =
        RealWorld.client(
            access, e -> LoggerFactory.getLogger(MemberProbe.class).error("A probe failed", e))) {
      Map<Integer, Report> reports =
          world.call(() -> new Inquiry(world, new Post(world), members)).ask(all, LIMIT_MS);
      return IntStream.range(0, members.size())
          .mapToObj(i -> status(MemberStatus.id(i), members.get(i).toString(), reports.get(i)))
          .toList();
    }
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
