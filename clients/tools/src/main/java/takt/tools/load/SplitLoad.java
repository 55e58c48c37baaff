package takt.tools.load;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import takt.tools.bench.BenchCluster;

/**
 * One machine's part of a load that is too much for one. It produces some of the topic's
 * partitions, and listens to some of the sink's. The first part adds up what all have heard, and
 * checks it.
 */
final class SplitLoad implements AutoCloseable {
  /** Each has two threads, and the producers need cores too. */
  private static final int CORES_A_LISTENER = 3;

  private final TopicFeed feed;
  private final LoadPart part;
  private final LoadMeeting meeting;
  private final List<Listener> listeners = new ArrayList<>();
  private final List<AnswerSums> tallies = new ArrayList<>();

  SplitLoad(TopicFeed feed, String sink, LoadPart part) throws IOException {
    if (!feed.isAllOfTopic()) {
      throw new IllegalArgumentException("--part needs a topic that has had no records");
    }
    this.feed = feed;
    this.part = part;
    int count = 1 + Runtime.getRuntime().availableProcessors() / CORES_A_LISTENER;
    for (int i = 0; i < count; i++) {
      tallies.add(new AnswerSums(feed.log()));
      listeners.add(new Listener(sink, feed, tallies.get(i), part.piece(i, count)));
    }
    meeting = new LoadMeeting(feed, part);
  }

  /** Only the first part has a report. */
  Optional<LoadReport> run(Timing timing, long intervalMs, Consumer<String> tell)
      throws IOException {
    Feeder feeder = new Feeder(feed, part);
    tell.accept("waiting for all " + part.count() + " parts");
    long startMs = meeting.awaitStart();
    BenchCluster.sleep(Math.max(0, startMs - System.currentTimeMillis()));
    try (Load load = new Load(feed, feeder, listeners, startMs, timing)) {
      long records = feed.log().profile().records();
      load.await(() -> listeners.stream().allMatch(one -> one.listedRecords() >= records), tell);
    }
    listeners.forEach(Listener::close);
    AnswerSums own = new AnswerSums(feed.log());
    Periods periods = new Periods(timing);
    listeners.forEach(listener -> periods.add(listener.periods().toSend()));
    for (AnswerSums tally : tallies) {
      own.add(tally.sums());
      tally.problems().forEach(own::problem);
    }
    meeting.tell(
        own.sums(),
        new LoadMeeting.Result(feeder.acknowledged(), periods.toSend(), own.problems()));
    return part.index() == 0
        ? Optional.of(check(startMs, timing, intervalMs, tell))
        : Optional.empty();
  }

  @Override
  public void close() {
    listeners.forEach(Listener::close);
    meeting.close();
  }

  private LoadReport check(long startMs, Timing timing, long intervalMs, Consumer<String> tell)
      throws IOException {
    AnswerSums total = new AnswerSums(feed.log());
    Periods periods = new Periods(timing);
    long acknowledged = 0;
    for (LoadMeeting.Result result : meeting.collect(total)) {
      acknowledged += result.acknowledged();
      periods.add(result.periods());
      result.problems().forEach(total::problem);
    }
    Latencies latencies = periods.whole();
    tell.accept("checking the answers; p99 is " + Math.round(latencies.summary().p99Ms()) + " ms");
    return new LoadReport(
        startMs,
        acknowledged,
        total.answered(),
        latencies.summary(),
        periods.summaries(),
        latencies.stalls(),
        true,
        total.finish(intervalMs));
  }
}
