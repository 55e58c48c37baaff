package takt.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufAllocator;
import java.time.Duration;
import java.util.BitSet;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import takt.api.Aggregator;
import takt.api.Job;
import takt.api.Windows;

/** The limit only ends a hang. With a search for each group, this takes billions of steps. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ManyKeyGroupsTest {
  private static final int GROUPS = 65_536;

  @Test
  void aLaneGivesAllItsGroupsUpInTheMiddleOfACheckpoint() {
    Job job =
        (pipeline, options) -> {
          var keyed = pipeline.source(Lines.Line.class).keyBy(String.class, Lines.Line::text);
          for (int i = 0; i < 4; i++) {
            keyed
                .windowOnClock("w" + i, Windows.tumbling(Duration.ofMillis(100)))
                .aggregate(Aggregator.count(), Long.class, (key, window, n) -> n)
                .output("out" + i);
          }
        };
    BitSet all = new BitSet();
    all.set(0, GROUPS);
    Lane.ChunkSink sink = (group, chunk) -> chunk.release();
    Program program = Programs.compile(job, Map.of());
    try (Lane lane = program.newLane(GROUPS, new Lines(1), ByteBufAllocator.DEFAULT)) {
      lane.assign(all, new Routing(new int[GROUPS], 1), false);
      lane.beginCheckpoint(0, -1);
      for (int group = GROUPS - 1; group >= 0; group--) {
        lane.finishCheckpoint(group, sink);
        lane.drop(group);
      }

      assertThat(lane.continueCheckpoint(sink)).isTrue();
    }
  }
}
