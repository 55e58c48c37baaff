package takt.tools.bench;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import takt.base.Roster;
import takt.engine.worker.StandInWorker;
import takt.platform.HostAndPort;
import takt.platform.Ports;
import takt.platform.RealWorld;

/** Stand-in workers in this process, each with its own port and its own links to the cluster. */
final class StandIns implements AutoCloseable {
  private final List<RealWorld> worlds = new ArrayList<>();
  private final List<StandInWorker> all = new ArrayList<>();

  /** Replaces the cluster's one real worker. */
  void start(BenchCluster benchCluster, int count) throws IOException {
    String real = benchCluster.client().catalog().roster().member(0).id();
    benchCluster.kill(real);
    BenchCluster.await("the real worker to be down", () -> up(benchCluster) == 0);
    benchCluster.client().retire(real, true, notice -> {});
    Path folder = benchCluster.scratch().resolve("stand-ins");
    try (Ports ports = new Ports(Set.of())) {
      for (int i = 0; i < count; i++) {
        String id = "stand-in-" + i;
        HostAndPort address = HostAndPort.loopback(ports.take(1));
        RealWorld world =
            RealWorld.node(
                benchCluster.client().access(),
                folder.resolve(id),
                address,
                address,
                RealWorld::halt);
        worlds.add(world);
        all.add(world.call(() -> new StandInWorker(world, id)));
      }
    }
    BenchCluster.await("the stand-ins to join", () -> up(benchCluster) == count);
  }

  long framesAShuffle() {
    return all.stream().mapToLong(StandInWorker::framesAShuffle).sum();
  }

  @Override
  public void close() {
    worlds.forEach(RealWorld::close);
  }

  private static int up(BenchCluster benchCluster) {
    return benchCluster.client().catalog().roster().seats(Roster.Standing::answers).length;
  }
}
