package com.example.fraud;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.example.fraud.Scorer.Decision;
import com.example.fraud.Scorer.Payment;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import takt.testkit.JobDriver;

class ScorerTest {
  @Test
  void onlyTheSecondReleaseKnowsWhatACardUsuallyPays() {
    assertEquals("APPROVE", verdictOnALargePayment("1", Duration.ofDays(1)));
    assertEquals("DECLINE", verdictOnALargePayment("2", Duration.ofDays(1)));
  }

  @Test
  void andItForgetsThatAfterAMonth() {
    assertEquals("APPROVE", verdictOnALargePayment("2", Duration.ofDays(31)));
  }

  private static String verdictOnALargePayment(String release, Duration after) {
    JobDriver<Payment> job =
        JobDriver.of(new Scorer(), Payment.class).option("release", release).start();
    for (int id = 1; id <= 5; id++) {
      job.send(new Payment(id, job.clockMs(), 42, 500));
    }
    job.advance(after);
    job.send(new Payment(6, job.clockMs(), 42, 2_500)).runBatch();

    List<Decision> decisions = job.take("decisions", Decision.class);
    assertEquals(6, decisions.size());
    return decisions.get(5).verdict();
  }
}
