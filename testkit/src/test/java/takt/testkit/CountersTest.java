package takt.testkit;

import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import takt.api.Job;
import takt.api.RejectedException;
import takt.api.StateSpec;
import takt.api.Tally;
import takt.runtime.Counts;
import takt.runtime.Programs;

class CountersTest {
  enum Rule {
    VELOCITY,
    TRAVEL
  }

  record Payment(long cents, @Nullable Rule rule) {}

  private static final Job COUNTS =
      (job, options) -> {
        var payments = job.source(Payment.class);
        payments.count("payments");
        payments.filter(its -> its.cents > 100).count("declines", Rule.class, Payment::rule);
        payments
            .map(Long.class, CountersTest::checked)
            .keyBy(cents -> 0)
            .scan(
                StateSpec.of("n", Long.class),
                new Tally<Long, Long>(0L, (cents, context) -> 1L, Long::sum),
                Long.class,
                (cents, n) -> n)
            .count("ranks", List.of("1"), String::valueOf);
      };

  private static long checked(Payment payment) {
    if (payment.cents < 0) {
      throw new RejectedException("negative");
    }
    return payment.cents;
  }

  @Test
  void aRecordCountsOnceThroughCrashesAndSplitsAndARejectedOneNever() {
    var driver = JobDriver.start(COUNTS, Payment.class);
    assertThat(driver.counters().values()).hasSize(6).containsOnly(0L);
    for (int batch = 0; batch < 4; batch++) {
      driver
          .send(
              new Payment(5, null),
              new Payment(-1, null),
              new Payment(500, Rule.TRAVEL),
              new Payment(500, null))
          .runBatch();
    }
    assertThat(driver.counters())
        .containsExactly(
            entry("payments", 12L),
            entry("declines.VELOCITY", 0L),
            entry("declines.TRAVEL", 4L),
            entry("declines.other", 4L),
            entry("ranks.1", 1L),
            entry("ranks.other", 11L));
  }

  @Test
  void anUpgradeKeepsTheSumsByNameAndShowsOnlyItsOwn() {
    var driver = JobDriver.start(counting("a", "b"), Payment.class);
    driver.send(new Payment(1, null)).runBatch();
    driver.upgrade(counting("c", "b", "b")).send(new Payment(1, null)).runBatch();
    assertThat(driver.counters()).containsExactly(entry("c", 1L), entry("b", 3L));
    assertThat(driver.upgrade(counting("a")).counters()).containsExactly(entry("a", 1L));
  }

  @Test
  void tooManyCountersAndBadNamesAreRefusedAtOnce() {
    String[] many = IntStream.range(0, 257).mapToObj(i -> "n" + i).toArray(String[]::new);
    assertThatThrownBy(() -> JobDriver.start(counting(many), Payment.class))
        .hasMessageContainingAll("256 counters", "'n256'");
    assertThatThrownBy(() -> JobDriver.start(counting("a.b"), Payment.class))
        .hasMessageContaining("counter name 'a.b'");
    Job unlabelled = (job, options) -> job.source(Payment.class).count("a", List.of(""), its -> "");
    assertThatThrownBy(() -> JobDriver.start(unlabelled, Payment.class))
        .hasMessageContaining("1 to 64 characters");
    assertThatThrownBy(() -> JobDriver.start(counting("plumless", "buckeroo"), Payment.class))
        .hasMessageContaining("same hash");
  }

  @Test
  void anUpgradeAndItsRollbackResetNoCounter() {
    var driver = JobDriver.start(counting("a", "b"), Payment.class);
    driver.send(new Payment(1, null)).runBatch();
    driver.upgrade(counting("a")).send(new Payment(1, null)).runBatch();
    driver.upgrade(counting("a", "b")).send(new Payment(1, null)).runBatch();

    assertThat(driver.counters()).containsEntry("a", 3L);
    assertThat(driver.counters()).as("the counter that came back").containsEntry("b", 2L);
  }

  private static Job counting(String... names) {
    return (job, options) -> List.of(names).forEach(job.source(Payment.class)::count);
  }

  @Test
  void sumsThatWouldFindNoRoomAreLostOnlyOnRequest() {
    long[] ones = new long[Counts.MOST_RESTING + 1];
    Arrays.fill(ones, 1);
    Counts former = new Counts(IntStream.range(0, ones.length).toArray(), ones);
    assertThatThrownBy(() -> Programs.compile(counting("a"), Map.of()).checkCountersAfter(former))
        .hasMessageContaining("--drop takt.counters");

    Programs.compile(counting("a"), Map.of("takt.drop", "takt.counters"))
        .checkCountersAfter(former);
    Counts added = new Counts(new int[] {Counts.idOf("a")}, new long[] {1});
    assertThat(former.plus(added).ids()).hasSize(Counts.MOST_RESTING + 1).contains(added.ids());
  }
}
