package takt.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static takt.testkit.Jobs.SECOND;

import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import takt.api.Windows;
import takt.api.connector.RecordSink;
import takt.runtime.LocalRun;
import takt.runtime.Programs;
import takt.runtime.Remainder;
import takt.testkit.Jobs.Event;

/** Partition 0 runs ahead, while partition 1 shows no time for a while and then starts at zero. */
class UnreadInputTest {
  private static final long DROPPED_KEY = -1;
  private static final int IDLE_BATCHES = 100;

  private final SentRecords records = new SentRecords(Event.class);
  private final LocalRun run =
      new LocalRun(
          Programs.compile(
              Jobs.job(
                  events ->
                      Jobs.count(
                              events
                                  .filter(event -> event.key() != DROPPED_KEY)
                                  .watermarks(Event::timeMs, SECOND)
                                  .keyBy(Event::key)
                                  .window("w", Windows.tumbling(SECOND), Event::timeMs))
                          .output("out")),
              Map.of()),
          records,
          100,
          256,
          2);

  private boolean isLateAfter(int batches, Remainder second, boolean dropsRecords)
      throws IOException {
    LocalRun.Input input =
        new LocalRun.Input() {
          @Override
          public void read(int partition, RecordSink into) {
            if (partition < records.partitions()) {
              records.read(partition, into);
            }
          }

          @Override
          public Remainder remainder(int partition) {
            return partition == 1 ? second : Remainder.LIVE;
          }
        };
    for (int batch = 0; batch < batches; batch++) {
      records.add(0, new Event(0, 1000L * batch));
      if (dropsRecords) {
        records.add(1, new Event(DROPPED_KEY, 0));
      }
      run.run(new int[] {0, 1}, input, false);
      records.clear();
    }
    records.add(1, new Event(1, 0));
    return run.run(input, false).late() > 0;
  }

  @Test
  void aBacklogHoldsTheWatermarkHoweverLongItTakes() throws IOException {
    assertThat(isLateAfter(3 * IDLE_BATCHES, Remainder.BACKLOG, false)).isFalse();
  }

  @Test
  void theIdleTimeOfAnUnheardPartitionStartsWithTheJobsFirstRecord() throws IOException {
    run.skipTo(1000);
    assertThat(isLateAfter(IDLE_BATCHES, Remainder.LIVE, false)).isFalse();
  }

  @Test
  void aLivePartitionWithoutRecordsGoesIdle() throws IOException {
    assertThat(isLateAfter(IDLE_BATCHES + 2, Remainder.LIVE, false)).isTrue();
  }

  @Test
  void firstRecordsThatAreDroppedHoldItForThirtyIdleTimes() throws IOException {
    assertThat(isLateAfter(30 * IDLE_BATCHES, Remainder.LIVE, true)).isFalse();
  }

  @Test
  void aPartitionWhoseRecordsAreAllDroppedGoesIdleInTheEnd() throws IOException {
    assertThat(isLateAfter(32 * IDLE_BATCHES, Remainder.LIVE, true)).isTrue();
  }
}
