package takt.examples;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import takt.examples.SpendingJob.Order;
import takt.examples.SpendingJob.Spent;
import takt.testkit.JobDriver;

class SpendingJobTest {
  @Test
  void totalsGrowUntilACustomerIsIdleForAWeek() {
    var job = JobDriver.start(new SpendingJob(), Order.class).setParameter("limit", "50");
    job.send(new Order("ada", 30), new Order("ada", -1), new Order("ada", 40)).runBatch();
    job.advance(Duration.ofDays(7)).send(new Order("ada", 5)).runBatch();

    assertThat(job.take("totals", Spent.class))
        .containsExactly(new Spent("ada", 30), new Spent("ada", 70), new Spent("ada", 5));
    assertThat(job.take("alerts", String.class)).containsExactly("ada");
    assertThat(job.takeRejects()).hasSize(1);
  }
}
