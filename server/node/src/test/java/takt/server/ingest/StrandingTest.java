package takt.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class StrandingTest {
  private final Stranding stranding = new Stranding();

  @Test
  void theLeadIsGivenUpOnceRequestsHaveLongGoneUnservedAndThenNotSoonAgain() {
    assertThat(stranding.isDue(100_000)).isFalse();
    stranding.requested("a", 100_000);
    stranding.requested("a", 120_000);
    assertThat(stranding.isDue(124_999)).isFalse();
    assertThat(stranding.isDue(125_000)).isTrue();
    assertThat(stranding.isDue(724_999)).isFalse();
    assertThat(stranding.isDue(725_000)).isTrue();
  }

  @Test
  void aJobsBriefWaitsDoNotPutThatOff() {
    stranding.requested("a", 0);
    for (long nowMs = 0; nowMs < 25_000; nowMs += 500) {
      stranding.jobWaits("a", nowMs % 5_000 < 2_000, nowMs);
    }
    assertThat(stranding.isDue(25_000)).isTrue();
  }

  @Test
  void anOutageOfTheBrokersCausesNoTakeoverNorDoesItsEnd() {
    for (long nowMs = 0; nowMs < 70_000; nowMs += 500) {
      stranding.requested("a", nowMs);
      stranding.jobWaits("a", nowMs < 60_000, nowMs);
      assertThat(stranding.isDue(nowMs)).isFalse();
    }
  }

  @Test
  void requestsForAStoppedJobCountThoughAJobOnOtherBrokersWaits() {
    assertThat(isEverDue(stopped(), new Stranding.Source("b", "others", true, true))).isTrue();
  }

  @Test
  void theyDoNotIfAllJobsOnItsBrokersWait() {
    var waiting = new Stranding.Source("b", "brokers", true, true);
    assertThat(isEverDue(stopped(), waiting)).isFalse();
    var running = new Stranding.Source("c", "brokers", true, false);
    assertThat(isEverDue(stopped(), waiting, running)).isTrue();
  }

  private static Stranding.Source stopped() {
    return new Stranding.Source("a", "brokers", false, false);
  }

  /** In a minute of requests for source a. */
  private boolean isEverDue(Stranding.Source... sources) {
    boolean due = false;
    for (long nowMs = 0; nowMs < 60_000; nowMs += 500) {
      stranding.requested("a", nowMs);
      stranding.jobsAre(List.of(sources), nowMs);
      due |= stranding.isDue(nowMs);
    }
    return due;
  }

  @Test
  void onlyTheSameSourcesSuccessEndsItsWait() {
    stranding.requested("a", 0);
    stranding.requested("b", 10_000);
    stranding.clear("a");
    assertThat(stranding.isDue(30_000)).isFalse();
    assertThat(stranding.isDue(35_000)).isTrue();
  }
}
