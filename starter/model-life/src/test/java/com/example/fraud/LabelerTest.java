package com.example.fraud;

import static java.util.stream.Collectors.toMap;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.example.fraud.Labeler.Chargeback;
import com.example.fraud.Labeler.Example;
import com.example.fraud.Scorer.Decision;
import java.util.Map;
import org.junit.jupiter.api.Test;
import takt.testkit.JobDriver;

class LabelerTest {
  private final JobDriver<Decision> job = JobDriver.start(new Labeler(), Decision.class);

  @Test
  void aChargebackCountsBeforeOrAfterItsDecisionButNotWithoutOne() {
    job.send("chargebacks", new Chargeback(1, 5_000), new Chargeback(9, 5_000)).runBatch();
    job.send("decisions", decision(1), decision(2), decision(3)).runBatch();
    job.send("chargebacks", new Chargeback(2, 6_000)).endInput();

    assertEquals(
        Map.of(1L, true, 2L, true, 3L, false),
        job.take("examples", Example.class).stream().collect(toMap(Example::id, Example::fraud)));
  }

  private static Decision decision(long id) {
    return new Decision(id, 1_000, new float[] {100, 1, 100}, "APPROVE");
  }
}
