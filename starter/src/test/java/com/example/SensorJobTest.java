package com.example;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.example.SensorJob.Average;
import com.example.SensorJob.Reading;
import com.example.SensorJob.Silence;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import takt.testkit.JobDriver;

class SensorJobTest {
  private final JobDriver<Reading> job = JobDriver.start(new SensorJob(), Reading.class);

  @Test
  void averagesEachMinute() {
    job.send(new Reading("attic", 1_000, 20), new Reading("attic", 59_000, 22));
    job.send(new Reading("attic", 60_000, 30));
    job.endInput();

    assertEquals(
        List.of(new Average("attic", 0, 21), new Average("attic", 60_000, 30)),
        job.take("averages", Average.class));
    assertEquals(List.of(), job.takeRejects());
  }

  @Test
  void reportsOnlyTheSensorThatFellSilent() {
    job.send(new Reading("cellar", 0, 12));
    for (long timeMs = 0; timeMs < 400_000; timeMs += 10_000) {
      job.send(new Reading("attic", timeMs, 20));
      job.advance(Duration.ofSeconds(10));
    }

    assertEquals(List.of(new Silence("cellar", 0)), job.take("silences", Silence.class));
  }
}
