package takt.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static takt.testkit.Jobs.SECOND;

import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.junit.jupiter.api.Test;
import takt.api.Job;
import takt.api.StateSpec;
import takt.api.Timer;
import takt.api.Windows;
import takt.api.connector.RecordSink;
import takt.api.connector.Semantics;
import takt.runtime.LocalRun;
import takt.runtime.Program;
import takt.runtime.Programs;
import takt.runtime.Remainder;
import takt.testkit.Jobs.Event;

/** The timers, windows and watermarks that version 1 stored must always open. */
class StoredTimeTest {
  private static final Job JOB =
      Jobs.job(
          source -> {
            var events = source.watermarks(Event::timeMs, SECOND).keyBy(Event::key);
            Jobs.count(events.window("t", Windows.tumbling(SECOND), Event::timeMs)).output("t");
            Jobs.count(events.window("s", Windows.sessions(SECOND), Event::timeMs)).output("s");
            events
                .<Long, Long>process(
                    StateSpec.of("p", Long.class),
                    Long.class,
                    (event, state, key) -> {
                      key.set(Timer.atClock(300));
                      key.set(Timer.atEventTime(event.timeMs()));
                    },
                    (timer, state, key) -> key.emit(timer.timeMs()))
                .output("p");
          });

  private final Program program = Programs.compile(JOB, Map.of());
  private final SentRecords input = new SentRecords(Event.class);
  private LocalRun run = new LocalRun(program, input, 100, 256, 2);
  private final Properties golden = new Properties();

  StoredTimeTest() throws IOException {
    try (InputStream in = StoredTimeTest.class.getResourceAsStream("/time-v1.properties")) {
      golden.load(in);
    }
  }

  private LocalRun.Batch runBatch(long... timesMs) throws IOException {
    input.clear();
    Arrays.stream(Jobs.at(timesMs)).forEach(event -> input.add(3, event));
    var lonePartition =
        new LocalRun.Input() {
          @Override
          public void read(int partition, RecordSink into) {
            input.read(partition, into);
          }

          @Override
          public Remainder remainder(int partition) {
            return partition == 3 ? Remainder.LIVE : Remainder.NONE;
          }
        };
    return run.run(lonePartition, false);
  }

  @Test
  void digestsThatAReplayIsCheckedAgainstStayTheSame() throws IOException {
    Program released = Programs.compile(JOB, Map.of(), Semantics.V1, System::nanoTime);
    run = new LocalRun(released, input, 100, 256, 2);
    assertThat(runBatch(5000, 5000, 5000).workDigests()).hasToString(golden.getProperty("digests"));
  }

  @Test
  void aCheckpointOfThatBatchGoesOn() throws IOException {
    HexFormat hex = HexFormat.of();
    program.checkUpgrade(golden.getProperty("shape"));
    List<LocalRun.Chunk> chunks =
        Arrays.stream(golden.getProperty("chunks").split(" "))
            .map(chunk -> chunk.split(":"))
            .map(parts -> new LocalRun.Chunk(Integer.parseInt(parts[0]), hex.parseHex(parts[1])))
            .toList();
    run.restore(
        new LocalRun.Checkpoint(0, hex.parseHex(golden.getProperty("carry")), Map.of(), chunks));
    runBatch(6000);
    assertThat(runBatch(7000).read(program.outputs().get(2))).containsExactly(List.of(5000L));
    LocalRun.Batch third = runBatch();
    List<Object> window = List.of(1L, 5000L, 6000L, 3L);
    assertThat(third.read(program.outputs().get(0))).containsExactly(window);
    assertThat(third.read(program.outputs().get(1))).containsExactly(window);
    assertThat(third.read(program.outputs().get(2))).containsExactly(List.of(6000L), List.of(300L));
  }
}
