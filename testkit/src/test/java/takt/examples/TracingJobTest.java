package takt.examples;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import takt.api.Headers;
import takt.api.Message;
import takt.api.MessageKey;
import takt.examples.TracingJob.Decision;
import takt.examples.TracingJob.Merchant;
import takt.examples.TracingJob.Payment;
import takt.examples.TracingJob.Rule;
import takt.testkit.JobDriver;

class TracingJobTest {
  @Test
  void aMerchantThatABinaryKeyHasDeletedIsDeclinedWithTheTrace() {
    MessageKey seven = MessageKey.ofBytes(new byte[] {0, 0, 0, 0, 0, 0, 0, 7});
    Headers trace = Headers.of("traceparent", "00-4bf9-00f0-01");
    var payment = new Message<>(null, new Payment(1, 42, 7, "web"), trace, 0);
    var driver = JobDriver.start(new TracingJob(), Payment.class);

    driver
        .send("merchants", new Message<>(seven, new Merchant("a shop")))
        .sendMessage(payment)
        .runBatch();
    driver.send("merchants", new Message<>(seven, null)).sendMessage(payment).runBatch();

    assertThat(driver.take("decisions", Decision.class))
        .containsExactly(
            new Decision(1, null, MessageKey.of(42), trace),
            new Decision(1, Rule.UNKNOWN_MERCHANT, MessageKey.of(42), trace));
    assertThat(driver.counters())
        .containsEntry("declines.UNKNOWN_MERCHANT", 1L)
        .containsEntry("payments.web", 2L);
  }
}
