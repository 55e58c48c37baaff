package takt.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static takt.kafka.source.TopicIngest.NO_QUOTA;
import static takt.server.ingest.ProducerQuota.LEAST_BYTES_A_SECOND;
import static takt.server.ingest.ProducerQuota.bytesASecond;

import org.junit.jupiter.api.Test;

class ProducerQuotaTest {
  private static final long BOUND = 10_000_000;

  /** Kafka mutes a producer for as long as its last two seconds' bytes take at the quota. */
  @Test
  void aBacklogJustOverItsBoundMutesAFastProducerForUnderASecond() {
    double bytesToABroker = 8e6;
    assertThat(2 * bytesToABroker / bytesASecond(BOUND + BOUND / 10, BOUND)).isLessThan(1);
  }

  @Test
  void aNewJobsStallOfFourSecondsAtFourMillionMutesAProducerForUnderTen() {
    double bytesToABroker = 8e6;
    ProducerQuota quota = new ProducerQuota();
    for (long ms = 0; ms <= 4_000; ms += 500) {
      assertThat(2 * bytesToABroker / quota.after(ms * 4_000, BOUND, ms))
          .as("seconds muted")
          .isLessThan(10);
    }
  }

  @Test
  void aSuddenBacklogHalvesItOnceASecondAndItsEndLiftsItAtOnce() {
    ProducerQuota quota = new ProducerQuota();
    for (long ms = 0; ms <= 12_000; ms += 500) {
      assertThat(quota.after(9 * BOUND, BOUND, ms))
          .isEqualTo(Math.max(LEAST_BYTES_A_SECOND, (64 << 20) >> (ms / 1000)));
    }
    assertThat(quota.after(BOUND * 4 / 5, BOUND, 12_100)).isEqualTo(64 << 20);
    assertThat(quota.after(BOUND * 3 / 4, BOUND, 12_200)).isEqualTo(NO_QUOTA);
    assertThat(quota.after(BOUND, BOUND, 12_300)).isEqualTo(NO_QUOTA);
  }

  @Test
  void itFallsByHalvesToItsLeastBeforeTheBacklogIsTwiceTheBound() {
    double before = bytesASecond(BOUND * 3 / 4, BOUND);
    for (long backlog = BOUND; backlog < 2 * BOUND; backlog += BOUND / 20) {
      double quota = bytesASecond(backlog, BOUND);
      assertThat(quota).isIn(before, before / 2);
      before = quota;
    }
    assertThat(before).isEqualTo(LEAST_BYTES_A_SECOND);
  }

  @Test
  void aSmallBoundOrAHugeBacklogGetsTheLeastAtOnce() {
    assertThat(bytesASecond(101, 100)).isEqualTo(LEAST_BYTES_A_SECOND);
    assertThat(bytesASecond(Long.MAX_VALUE, 1)).isEqualTo(LEAST_BYTES_A_SECOND);
    assertThat(bytesASecond(Long.MAX_VALUE, BOUND)).isEqualTo(LEAST_BYTES_A_SECOND);
  }
}
