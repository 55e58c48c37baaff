package takt.examples;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import takt.examples.PaymentsJob.Block;
import takt.examples.PaymentsJob.Chargeback;
import takt.examples.PaymentsJob.Decision;
import takt.examples.PaymentsJob.Dispute;
import takt.examples.PaymentsJob.Merchant;
import takt.examples.PaymentsJob.Payment;
import takt.testkit.JobDriver;

class PaymentsJobTest {
  @Test
  void aPaymentSeesTheLimitsAndBlocksOfItsOwnBatch() {
    JobDriver<Payment> job = JobDriver.start(new PaymentsJob(), Payment.class);
    job.send(new Payment(1, 7, 3, 500, 0), new Payment(2, 8, 3, 500, 0))
        .send("merchants", new Merchant(3, 1_000))
        .send("blocklist", new Block(8, false))
        .runBatch();
    assertThat(job.take("decisions", Decision.class))
        .containsExactly(new Decision(1, "approve"), new Decision(2, "blocked"));

    job.send("blocklist", new Block(8, true))
        .send("chargebacks", new Chargeback(1, "stolen", 60_000))
        .send(new Payment(3, 8, 3, 5_000, 100))
        .runBatch();
    assertThat(job.take("decisions", Decision.class)).containsExactly(new Decision(3, "review"));
    assertThat(job.take("disputes", Dispute.class)).containsExactly(new Dispute(1, 500, "stolen"));
  }
}
