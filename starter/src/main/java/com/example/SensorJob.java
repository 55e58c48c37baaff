package com.example;

import java.time.Duration;
import takt.api.Aggregator;
import takt.api.Job;
import takt.api.KeyContext;
import takt.api.Options;
import takt.api.Pipeline;
import takt.api.State;
import takt.api.StateSpec;
import takt.api.Stream;
import takt.api.Timer;
import takt.api.Windows;

/** Averages each sensor's readings by the minute, and reports sensors that fall silent. */
public final class SensorJob implements Job {
  private static final long SILENCE_MS = Duration.ofMinutes(5).toMillis();

  /**
   * The input. As CSV or JSON, its fields are {@code sensor}, {@code time_ms} and {@code celsius}.
   */
  public record Reading(String sensor, long timeMs, double celsius) {}

  public record Average(String sensor, long minuteMs, double celsius) {}

  public record Silence(String sensor, long sinceMs) {}

  record Sum(double celsius, long count) {
    Sum plus(Sum other) {
      return new Sum(celsius + other.celsius, count + other.count);
    }
  }

  @Override
  public void define(Pipeline pipeline, Options options) {
    Stream<Reading> readings =
        pipeline.source(Reading.class).watermarks(Reading::timeMs, Duration.ofSeconds(5));

    readings
        .keyBy(String.class, Reading::sensor)
        .window("minutes", Windows.tumbling(Duration.ofMinutes(1)), Reading::timeMs)
        .aggregate(
            Aggregator.of(Sum.class, reading -> new Sum(reading.celsius(), 1), Sum::plus),
            Average.class,
            (sensor, minute, sum) -> new Average(sensor, minute.startMs(), sum.celsius / sum.count))
        .output("averages");

    readings
        .keyBy(String.class, Reading::sensor)
        .process(
            StateSpec.of("last-heard", Long.class),
            Silence.class,
            SensorJob::onReading,
            SensorJob::onTimer)
        .output("silences");
  }

  static void onReading(Reading reading, State<Long> lastMs, KeyContext<String, Silence> sensor) {
    if (lastMs.get() == null) {
      sensor.set(Timer.atEventTime(reading.timeMs() + SILENCE_MS));
    }
    lastMs.set(Math.max(reading.timeMs(), lastMs.orElse(Long.MIN_VALUE)));
  }

  /** At the end of a bounded input all timers fire, so every sensor is reported then. */
  static void onTimer(Timer timer, State<Long> lastMs, KeyContext<String, Silence> sensor) {
    long sinceMs = lastMs.get();
    if (sinceMs + SILENCE_MS > timer.timeMs()) {
      sensor.set(Timer.atEventTime(sinceMs + SILENCE_MS));
    } else {
      sensor.emit(new Silence(sensor.key(), sinceMs));
      lastMs.clear();
    }
  }
}
