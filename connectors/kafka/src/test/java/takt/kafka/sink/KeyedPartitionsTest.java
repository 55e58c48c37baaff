package takt.kafka.sink;

import static org.assertj.core.api.Assertions.assertThat;
import static takt.kafka.SharedBroker.address;
import static takt.kafka.SharedBroker.newName;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewPartitions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import takt.api.connector.LogSink;
import takt.api.connector.Logs;
import takt.kafka.SharedBroker;
import takt.kafka.Topics;

/** A job from an export, whose topic has gained partitions since the exported job began. */
@Timeout(120)
class KeyedPartitionsTest {
  private final KafkaSinkProvider provider = new KafkaSinkProvider();
  private final String topic = newName();

  @Test
  void keysStayInTheirPartitionsAndRowsWithoutKeysUseAll() throws Exception {
    List<Integer> before;
    String facts;
    try (OpenSink sink = OpenSink.begin(topic, "key=word&partitions=2")) {
      before = logsOfKeys(sink.logs());
      facts = provider.facts(sink.pinned(), OpenSink.JOB, sink.opening());
    }
    assertThat(before).containsOnly(0, 1);
    PinnedSink keyed =
        PinnedSink.read(provider.pinFrom(address(topic, "key=word"), facts, OpenSink.JOB));
    try (Topics topics = new Topics(keyed.connection())) {
      SharedBroker.ADMIN.createPartitions(Map.of(topic, NewPartitions.increaseTo(5))).all().get();
      while (topics.describe(topic).orElseThrow().partitions().size() < 5) {
        Thread.sleep(20);
      }
      var content = new EarlierPage.Content(keyed.watchedJobs(), null);
      PinnedSink paged = keyed.after(List.of(), EarlierPage.write(topics, keyed.pages(), content));
      for (PinnedSink restoredJob : List.of(keyed, paged)) {
        try (Logs logs = open(restoredJob.write())) {
          assertThat(logsOfKeys(logs)).isEqualTo(before);
        }
      }
    }
    String hadNoKey = facts.replace(",\"key\":\"word\"", "");
    try (Logs keyless = open(provider.pinFrom(address(topic, ""), hadNoKey, OpenSink.JOB))) {
      assertThat(keyless.width()).isEqualTo(5);
    }
  }

  @Test
  void theyAlsoStayAfterAnExportThatDoesNotSayHowManyWereFilled() throws Exception {
    try (OpenSink sink = OpenSink.begin(topic, "key=word&partitions=3")) {
      List<Integer> before = logsOfKeys(sink.logs());
      for (int log : List.of(0, 1, 2)) {
        List<String> words =
            IntStream.range(0, 20)
                .filter(key -> before.get(key) == log)
                .mapToObj(key -> "key" + key)
                .toList();
        sink.append(log, sink.start(log), words, System.currentTimeMillis()).join();
      }
      sink.list(sink.start(sink.listLog()), 0);
      widenTo(6);

      String unchecked = address(topic, "key=word&accept=unchecked_export");
      try (Logs logs = open(provider.pinFrom(unchecked, "", OpenSink.JOB))) {
        assertThat(logsOfKeys(logs)).isEqualTo(before);
      }
    }
  }

  /** The topics are a mirror, since the export has others of their names. */
  @Test
  void andInAMirrorWhoseFewKeysWouldFitOtherCounts() throws Exception {
    try (OpenSink sink = OpenSink.begin(topic, "key=word&partitions=2")) {
      List<Integer> before = logsOfKeys(sink.logs());
      sink.append(sink.start(0), "key" + before.indexOf(0));
      sink.list(sink.start(sink.listLog()), 0);
      var tips = Collections.nCopies(sink.opening().tips().size(), new Logs.Tip(1, 1, 1));
      var reached = new LogSink.Opening(sink.opening().plan(), 1, tips);
      String facts = provider.facts(sink.pinned(), OpenSink.JOB, reached);
      widenTo(6);

      try (Logs logs = open(provider.pinFrom(address(topic, "key=word"), facts, OpenSink.JOB))) {
        assertThat(logsOfKeys(logs)).isEqualTo(before);
      }
    }
  }

  /** The first partition has had no row since, so its tip is still of the deleted topic. */
  @Test
  void andInATopicThatWasMadeAnewUnderTheExportedJob() throws Exception {
    try (OpenSink sink = OpenSink.begin(topic, "key=word&partitions=2")) {
      List<Logs.Tip> tips = new ArrayList<>(sink.opening().tips());
      long identity = tips.get(0).identity();
      tips.set(0, new Logs.Tip(4, 4, identity + 1, 0, 4, 0));
      tips.set(1, new Logs.Tip(7, 2, identity, 5, 2, 0));
      String facts =
          provider.facts(
              sink.pinned(), OpenSink.JOB, new LogSink.Opening(sink.opening().plan(), 1, tips));
      widenTo(5);

      try (Logs logs = open(provider.pinFrom(address(topic, "key=word"), facts, OpenSink.JOB))) {
        assertThat(logsOfKeys(logs)).isEqualTo(logsOfKeys(sink.logs()));
      }
      assertThat(SinkFacts.read(facts).earlierJobs().get(0).tipOf(topic, 1, identity))
          .as("the rows that are watched")
          .isEqualTo(tips.get(1));
    }
  }

  private void widenTo(int partitions) throws Exception {
    SharedBroker.ADMIN
        .createPartitions(Map.of(topic, NewPartitions.increaseTo(partitions)))
        .all()
        .get();
    while (SharedBroker.TOPICS.describe(topic).orElseThrow().partitions().size() < partitions) {
      Thread.sleep(20);
    }
  }

  private Logs open(String pinned) throws Exception {
    LogSink sink = provider.open(pinned, OpenSink.JOB);
    return sink.open(OpenSink.patiently(sink::begin).plan());
  }

  private static List<Integer> logsOfKeys(Logs logs) {
    return IntStream.range(0, 50)
        .mapToObj(key -> logs.logOf(0, new Word("key" + key), new Logs.Spread(0, 1), 0))
        .toList();
  }
}
