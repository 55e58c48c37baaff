package takt.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import takt.api.Aggregator;
import takt.api.Job;
import takt.api.Windows;
import takt.testsupport.KnownBug;

/** What a lane says of a call that is under way, as the status would if that never returned. */
class ActivityTest {
  private final List<String> told = new ArrayList<>();
  private Lane lane;

  private <T> T telling(T result) {
    Activity activity = lane.activity();
    assertThat(activity.what()).as("what each look pays for").doesNotContain("\"first\"");
    told.add(activity.what() + activity.detail().get());
    return result;
  }

  private void run(Job job, Map<String, String> parameters) throws IOException {
    told.clear();
    Program program = Programs.compile(job, Map.of());
    try (Lane own = program.newLane(1, new Lines(1), ByteBufAllocator.DEFAULT)) {
      lane = own;
      own.assign(BitSet.valueOf(new long[] {1}), new Routing(new int[1], 1), false);
      Lines.runOn(own, new Step(0, 100, program.firstCarry(), parameters), List.of("a", "b"));
      Lines.runOn(own, new Step(1, 100, program.firstCarry(), parameters), List.of());
    }
  }

  private Job blocksOf(int records) {
    return Lines.job(
        lines -> lines.mapBlocks(records, Lines.Line.class, (block, context) -> telling(block)));
  }

  @Test
  void noRecordIsBlamedForItsBlock() throws IOException {
    run(blocksOf(2), Map.of());
    assertThat(told).singleElement().asString().contains("block of 2").doesNotContain("offset");

    run(blocksOf(1), Map.of());
    assertThat(told).last().asString().contains("partition 0, offset 1");
  }

  @Test
  @KnownBug(id = "R4-T48", failsWith = "[the record at which the block stands]")
  void theRecordAtWhichABlockHangsIsNamed() throws IOException {
    Job job =
        Lines.job(
            lines ->
                lines.mapBlocks(
                    2,
                    Lines.Line.class,
                    (block, context) ->
                        block.stream()
                            .map(line -> line.text().equals("b") ? telling(line) : line)
                            .toList()));
    run(job, Map.of());

    assertThat(told).hasSize(1);
    assertThat(told.get(0))
        .as("the record at which the block stands")
        .contains("partition 0, offset 1");
  }

  @Test
  void noRecordIsBlamedForItsPair() throws IOException {
    Duration near = Duration.ofSeconds(1);
    Job job =
        Lines.job(
            lines -> {
              var timed = lines.watermarks(line -> 1, near);
              var others = timed.filter(line -> line.text().equals("b")).keyBy(line -> 0);
              return timed
                  .filter(line -> line.text().equals("a"))
                  .keyBy(line -> 0)
                  .connect(others)
                  .join("j", a -> 1, b -> 1, near, near, Long.class, (a, b) -> telling(1L));
            });
    run(job, Map.of());
    assertThat(told)
        .singleElement()
        .asString()
        .contains("a pair: {\"first\"")
        .doesNotContain("offset");

    Skip skip = Skip.parse(told.get(0).replaceAll(".*[(](0/\\w+).*", "$1"));
    run(job, Map.of(skip.parameter(), Skip.PARAMETER_VALUE));
    assertThat(told).isEmpty();
  }

  @Test
  void aWindowHasItsKeyAndTheNameThatSkipsIt() throws IOException {
    Job job =
        Lines.job(
            lines ->
                lines
                    .keyBy(String.class, Lines.Line::text)
                    .windowOnClock("w", Windows.tumbling(Duration.ofMillis(100)))
                    .aggregate(Aggregator.count(), Long.class, (key, window, n) -> telling(n)));
    run(job, Map.of());
    String ofA = told.stream().filter(what -> what.contains("key \"a\"")).findAny().orElseThrow();

    Skip skip = Skip.parse(ofA.replaceAll(".*[(](1/\\w+).*", "$1"));
    run(job, Map.of(skip.parameter(), Skip.PARAMETER_VALUE));
    assertThat(told).singleElement().asString().contains("key \"b\"");
  }
}
