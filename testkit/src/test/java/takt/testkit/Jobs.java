package takt.testkit;

import java.time.Duration;
import java.util.Arrays;
import java.util.function.Consumer;
import takt.api.Aggregator;
import takt.api.Job;
import takt.api.Stream;
import takt.api.WindowedStream;
import takt.api.Windows;

/** Small jobs over one kind of record. */
final class Jobs {
  static final Duration SECOND = Duration.ofSeconds(1);

  record Event(long key, long timeMs) {}

  record Count(long key, long startMs, long endMs, long count) {}

  private Jobs() {}

  static Job job(Consumer<Stream<Event>> body) {
    return (pipeline, options) -> body.accept(pipeline.source(Event.class));
  }

  static JobDriver<Event> start(Consumer<Stream<Event>> body) {
    return JobDriver.start(job(body), Event.class);
  }

  /** Counts in windows called {@code w}, with a lag of one second, into {@code out}. */
  static Job counting(Windows windows) {
    return job(
        events ->
            count(
                    events
                        .watermarks(Event::timeMs, SECOND)
                        .keyBy(Event::key)
                        .window("w", windows, Event::timeMs))
                .output("out"));
  }

  static <T> Stream<Count> count(WindowedStream<Long, T> windows) {
    return windows.aggregate(
        Aggregator.count(), Count.class, (key, w, n) -> new Count(key, w.startMs(), w.endMs(), n));
  }

  /** Events of key 1. */
  static Event[] at(long... timesMs) {
    return Arrays.stream(timesMs).mapToObj(time -> new Event(1, time)).toArray(Event[]::new);
  }
}
