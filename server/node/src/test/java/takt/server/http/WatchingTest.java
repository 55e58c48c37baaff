package takt.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import takt.base.Roster;
import takt.engine.coordinator.ClusterView;

class WatchingTest {
  @Test
  void logsThatAreOutOfReachCostAScrapeLittleTimeHoweverManyTheyAre() {
    for (int jobs : new int[] {1, 7, 10_000}) {
      AtomicLong clockMs = new AtomicLong();
      WatchRoutes.inTime(
          Collections.nCopies(jobs, "job"),
          clockMs::get,
          (job, limitMs) -> clockMs.addAndGet(limitMs));
      assertThat(clockMs.get()).isBetween(2_000L, 3_500L);
    }
  }

  @Test
  void aWorkerThatIsDownHasNoFigures() {
    Roster roster =
        new Roster(1, 3, List.of(new Roster.Member("w", "", "h", 1, 1, Roster.Standing.DOWN)));
    ClusterView view = new ClusterView(1, 0, roster, Map.of(), List.of(), List.of(), 0, 0);

    assertThat(Metrics.ofLeader(Overview.of(view, null, Map.of()), Map.of()).lines())
        .filteredOn(line -> line.contains("name=\"w\""))
        .containsExactly("takt_worker_up{name=\"w\"} 0");
  }

  @Test
  void aBrokerForWhichOnlyItsKernelAnswersIsNotUp() throws IOException {
    try (ServerSocket frozen = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      assertThat(PageRoutes.answers("127.0.0.1:" + frozen.getLocalPort())).isFalse();
    }
  }
}
