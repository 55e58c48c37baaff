package takt.engine.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.BitSet;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import takt.engine.protocol.AttemptLayout;

class RoutesTest {
  @Test
  void withAnyHolesEachShuffleBufferArrivesByFramesThatAreAwaitedAndTheTreeReachesAll() {
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 100; round++) {
      double filled = random.nextDouble(0.2, 1.2);
      int[] places =
          IntStream.range(0, random.nextInt(1, round % 10 == 0 ? 170 : 40))
              .filter(place -> place == 0 || random.nextDouble() < filled)
              .toArray();
      ShuffleRoutes[] all = routes(places, random.nextInt(1, 15), random.nextInt(places.length));
      for (ShuffleRoutes from : all) {
        for (int to = 0; to < all.length; to++) {
          assertThat(carry(all, from, to)).isEqualTo(to);
        }
        for (int hop = 0; hop < from.hops(); hop++) {
          for (int source : from.sources(hop)) {
            assertThat(has(all[source].targets(hop), from.self())).isTrue();
          }
        }
        if (from.isRoot()) {
          assertThat(treeSize(all, from)).isEqualTo(all.length);
        }
      }
    }
  }

  /** The last row has a single worker. */
  @Test
  void aShortRowCostsNobodyMoreThanAFewFrames() {
    for (ShuffleRoutes routes : routes(IntStream.range(0, 57).toArray(), 8, 0)) {
      assertThat(routes.framesAShuffle()).isLessThanOrEqualTo(14);
      assertThat(routes.sources(0).length + routes.sources(1).length).isLessThanOrEqualTo(15);
    }
  }

  @Test
  void sixHundredWorkersSendSixteenFramesEach() {
    int[] places = IntStream.range(0, 600).toArray();
    assertThat(Arrays.stream(routes(places, 25, 0)).mapToInt(ShuffleRoutes::framesAShuffle))
        .containsOnly(16);
  }

  private static int carry(ShuffleRoutes[] all, ShuffleRoutes from, int to) {
    ShuffleRoutes at = from;
    for (int hop = 0; hop < from.hops(); hop++) {
      ShuffleRoutes next = all[at.nextToLane(hop, to)];
      assertThat(
              next.self() == at.self()
                  || (has(at.targets(hop), next.self()) && has(next.sources(hop), at.self())))
          .isTrue();
      at = next;
    }
    return at.self();
  }

  private static int treeSize(ShuffleRoutes[] all, ShuffleRoutes top) {
    return 1 + Arrays.stream(top.children()).map(child -> treeSize(all, all[child])).sum();
  }

  private static boolean has(int[] ranks, int rank) {
    return Arrays.stream(ranks).anyMatch(each -> each == rank);
  }

  /** Each worker has one lane, whose number is its seat and its rank. */
  private static ShuffleRoutes[] routes(int[] places, int columns, int committer) {
    int[] seats = IntStream.range(0, places.length).toArray();
    AttemptLayout layout =
        new AttemptLayout(seats, places, columns, committer, 1, seats, new BitSet());
    return Arrays.stream(seats)
        .mapToObj(seat -> new ShuffleRoutes(layout, seat))
        .toArray(ShuffleRoutes[]::new);
  }
}
