package com.example;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.example.CardJob.Decision;
import com.example.CardJob.Payment;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import takt.testkit.JobDriver;

class CardJobTest {
  private final JobDriver<Payment> job = JobDriver.start(new CardJob(), Payment.class);

  @Test
  void declinesTheSixthPaymentAndForgetsAfterAnHour() {
    for (int id = 1; id <= 6; id++) {
      job.send(new Payment(id, 42, 100));
    }
    job.advance(Duration.ofHours(1));
    job.send(new Payment(7, 42, 100));
    job.runBatch();

    List<Decision> decisions = job.take("decisions", Decision.class);
    assertEquals(new Decision(5, 42, 5, 500, "APPROVE"), decisions.get(4));
    assertEquals(new Decision(6, 42, 6, 600, "DECLINE"), decisions.get(5));
    assertEquals(new Decision(7, 42, 1, 100, "APPROVE"), decisions.get(6));
    assertEquals(List.of(), job.takeRejects());
  }
}
