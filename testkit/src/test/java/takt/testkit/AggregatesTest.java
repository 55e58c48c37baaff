package takt.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static takt.testkit.Jobs.SECOND;
import static takt.testkit.Jobs.at;

import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.time.Duration;
import java.util.BitSet;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import takt.api.Aggregator;
import takt.api.Job;
import takt.api.StateSpec;
import takt.api.Windows;
import takt.runtime.JobFailedException;
import takt.runtime.Lane;
import takt.runtime.Program;
import takt.runtime.Programs;
import takt.runtime.Routing;
import takt.runtime.StageResult;
import takt.runtime.Step;
import takt.testkit.Jobs.Event;

class AggregatesTest {
  private static <A> Job running(Aggregator<Event, A> aggregator) {
    return Jobs.job(
        events ->
            events
                .keyBy(Event::key)
                .aggregate(
                    StateSpec.of("s", aggregator.type()),
                    aggregator,
                    aggregator.type(),
                    (key, value) -> value)
                .output("out"));
  }

  private static JobDriver<Event> sendToManyPartitions(Job job) {
    JobDriver<Event> driver = JobDriver.start(job, Event.class);
    SplittableRandom random = new SplittableRandom(1);
    for (int i = 0; i < 2000; i++) {
      driver.sendTo(random.nextInt(20), new Event(1, random.nextLong(1L << random.nextInt(1, 60))));
    }
    return driver;
  }

  /** The bytes that one lane shuffles for 100,000 records of one key in ten partitions. */
  private static long shuffledBytes(Job job) throws IOException {
    SentRecords input = new SentRecords(Event.class);
    for (int i = 0; i < 100_000; i++) {
      input.add(i % 10, new Event(1, i));
    }
    Program program = Programs.compile(job, Map.of());
    try (Lane lane = program.newLane(1, input, ByteBufAllocator.DEFAULT)) {
      lane.assign(BitSet.valueOf(new long[] {1}), new Routing(new int[1], 1), false);
      StageResult result =
          lane.runFirst(
              new Step(0, 100, program.firstCarry(), Map.of()),
              sinks -> {
                for (int partition = 0; partition < 10; partition++) {
                  input.read(partition, sinks.apply(partition));
                }
              });
      long bytes = result.shuffleBuffers().stream().mapToLong(p -> p.bytes().readableBytes()).sum();
      result.shuffleBuffers().forEach(shuffleBuffer -> shuffleBuffer.bytes().release());
      return bytes;
    }
  }

  @Test
  void aHotKeyIsMergedBeforeTheShuffle() throws IOException {
    assertThat(shuffledBytes(running(Aggregator.count()))).isBetween(1L, 200L);
    assertThat(shuffledBytes(running(Aggregator.of(Long.class, Event::timeMs, Long::sum))))
        .isBetween(1L, 2000L);
    assertThat(shuffledBytes(Jobs.counting(Windows.sessions(Duration.ofMinutes(1)))))
        .isBetween(1L, 400L);
  }

  @Test
  void eachKeyWithInputGivesOneResultABatch() {
    JobDriver<Event> job = JobDriver.start(running(Aggregator.sum(Event::timeMs)), Event.class);
    job.send(new Event(1, 1), new Event(2, 50), new Event(1, 2))
        .advance(SECOND)
        .send(at(4))
        .endInput();
    assertThat(job.take("out", Long.class)).containsExactly(3L, 50L, 7L);
  }

  @Test
  void aSumOfDoublesIsTheSameOnAnyNumberOfLanesUnlessItClaimsAnyOrder() {
    Aggregator<Event, Double> sum =
        Aggregator.of(Double.class, e -> StrictMath.tan((double) e.timeMs()), Double::sum);
    assertThat(sendToManyPartitions(running(sum)).runBatch().take("out", Double.class)).hasSize(1);
    assertThatThrownBy(sendToManyPartitions(running(sum.inAnyOrder()))::runBatch)
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("not deterministic");
  }

  @Test
  void moreKeysThanTheCombinerHoldsAreAllCounted() {
    JobDriver<Event> job =
        Jobs.start(
            events ->
                events
                    .<Long>flatMap(
                        Long.class, (event, out) -> LongStream.range(0, 150_000).forEach(out::emit))
                    .keyBy(String.class, number -> "k" + number % 50_000)
                    .aggregate(
                        StateSpec.of("n", Long.class),
                        Aggregator.count(),
                        Long.class,
                        (key, n) -> n)
                    .output("out"));
    assertThat(job.send(at(0)).runBatch().take("out", Long.class)).hasSize(50_000).containsOnly(3L);
  }

  @Test
  void aRecordThatIsRejectedLaterInItsStageIsNotCounted() {
    JobDriver<Event> job =
        Jobs.start(
            events -> {
              events
                  .keyBy(Event::key)
                  .aggregate(
                      StateSpec.of("n", Long.class), Aggregator.count(), Long.class, (key, n) -> n)
                  .output("out");
              events.map(Long.class, event -> 1 / event.timeMs());
            });
    assertThat(job.send(at(1, 0, 1)).runBatch().take("out", Long.class)).containsExactly(2L);
  }

  @Test
  void aMergeThatThrowsFailsTheJob() {
    Job exact = running(Aggregator.of(Long.class, Event::timeMs, Math::addExact));
    assertThatThrownBy(JobDriver.start(exact, Event.class).send(at(Long.MAX_VALUE, 1))::runBatch)
        .isInstanceOf(JobFailedException.class)
        .hasMessageContaining("Merging the values of 's' failed");
  }
}
