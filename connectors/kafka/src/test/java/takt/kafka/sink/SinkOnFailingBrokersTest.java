package takt.kafka.sink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static takt.kafka.sink.OpenSink.patiently;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import takt.api.connector.LogException;
import takt.api.connector.LogSink;
import takt.api.connector.Logs;
import takt.api.connector.Logs.Tip;
import takt.kafka.Detours;
import takt.kafka.KafkaConnection;
import takt.kafka.Topics;

/** The sink on real brokers that lose records, or that it cannot all reach. */
@Timeout(180)
class SinkOnFailingBrokersTest {
  /** Which of four record batches, of two rows each, a topic loses. */
  private static final Map<String, Set<Integer>> LOSSES =
      Map.of(
          "none", Set.of(),
          "end", Set.of(2, 3),
          "all", Set.of(0, 1, 2, 3),
          "middle", Set.of(1),
          "start", Set.of(0));

  @TempDir Path dir;

  @Test
  void everyLossThatABrokerKeepsAsAGapIsFilledAgainOrNamed() throws Exception {
    Map<String, OpenSink> sinks = new LinkedHashMap<>();
    Map<String, Tip> tips = new LinkedHashMap<>();
    try (OwnBrokers brokers = new OwnBrokers(dir, 1, -1)) {
      brokers.start();
      for (String topic : LOSSES.keySet()) {
        OpenSink sink = OpenSink.begin(brokers.inside() + "/" + topic);
        sinks.put(topic, sink);
        Tip tip = sink.start(0);
        for (int batch = 0; batch < 4; batch++) {
          tip = sink.append(tip, "a", "b");
        }
        tips.put(topic, tip);
      }
      brokers.stop();
      loseAndAccept(brokers, LOSSES);
      // A write after a pause reads the claims first, and a publisher would repeat it until then.
      try (Topics topics = new Topics(brokers.inside())) {
        for (String topic : LOSSES.keySet()) {
          var claims = new TopicPartition(topic + "._claims", 0);
          topics.admin().listOffsets(Map.of(claims, OffsetSpec.latest())).all().get();
        }
      }

      for (var each : Map.of("none", 8, "end", 4, "all", 0).entrySet()) {
        OpenSink sink = sinks.get(each.getKey());
        Tip found = sink.find(0, tips.get(each.getKey()));
        assertThat(found.entries()).as(each.getKey()).isEqualTo((long) each.getValue());
        Tip after = sink.append(found, "c");
        assertThat(sink.find(0, tips.get(each.getKey())).entries()).isEqualTo(after.entries());
      }
      for (String topic : List.of("middle", "start")) {
        LogException gap = awaitGap(sinks.get(topic), tips.get(topic));
        assertThat(gap).hasMessageContainingAll(topic, "has lost 2 of the job's rows");
        assertThat(gap.kind()).isEqualTo(LogException.Kind.LOST);

        String option = gap.remedy().replaceAll(".*(accept_gaps=\\d+).*", "$1");
        OpenSink accepted = sinks.get(topic).reconnect(option);
        sinks.put(topic, accepted);
        accepted.find(0, tips.get(topic));
      }
      for (String topic : LOSSES.keySet()) {
        sinks.get(topic).awaitGapsRead();
        Tip found = sinks.get(topic).logs().find(0, tips.get(topic)).get();
        assertThat(sinks.get(topic).append(found, "d").entries()).isEqualTo(found.entries() + 1);
      }
    } finally {
      sinks.values().forEach(OpenSink::close);
    }
  }

  @Test
  void aTopicThatIsMadeAnewAfterAChangeOfLeaderGetsItsMissingPartitions() throws Exception {
    try (OwnBrokers brokers = new OwnBrokers(dir, 1, -1)) {
      brokers.start();
      try (OpenSink sink = OpenSink.begin(brokers.inside() + "/anew?partitions=3");
          Topics topics = new Topics(brokers.inside())) {
        brokers.stop();
        brokers.start();
        Tip before = sink.find(2, sink.opening().tips().get(2));
        topics.admin().deleteTopics(List.of("anew")).all().get();
        topics.admin().createTopics(List.of(new NewTopic("anew", 1, (short) 1))).all().get();

        assertThat(sink.find(2, before).identity()).isNotEqualTo(before.identity());
      }
    }
  }

  @Test
  void noRowIsLetInBehindAGap() throws Exception {
    try (OwnBrokers brokers = new OwnBrokers(dir, 1, -1)) {
      brokers.start();
      try (OpenSink sink = filled(brokers, "middle")) {
        Tip tip = sink.find(0, sink.opening().tips().get(0));
        brokers.stop();
        loseAndAccept(brokers, Map.of("middle", Set.of(1)));

        Throwable look;
        do {
          look = sink.logs().find(0, tip).handle((found, thrown) -> thrown).join();
        } while (look instanceof LogException e && e.kind() != LogException.Kind.LOST);
        assertThat(look).as("the first look behind a gap").isNotNull();
      }
    }
  }

  @Test
  void rowsDoNotWaitForAReadingWhenTheLeadPassesBetweenRunningBrokers() throws Exception {
    try (OwnBrokers brokers = new OwnBrokers(dir, 2, -1)) {
      brokers.start();
      try (OpenSink sink = OpenSink.begin(brokers.inside() + "/moved");
          Topics topics = new Topics(brokers.inside());
          KafkaLogs logs =
              new KafkaLogs(
                  PinnedSink.read(sink.pinned()),
                  OpenSink.JOB,
                  SinkPlan.read(sink.opening().plan()))) {
        Tip tip = sink.start(0);
        // Seconds of reading at the pace at which nobody waits.
        byte[] noise = new byte[500_000];
        for (int batch = 0; batch < 100; batch++) {
          new Random(batch).nextBytes(noise);
          tip = sink.append(tip, Base64.getEncoder().encodeToString(noise));
        }
        var other = new OpenSink(sink.address(), "", sink.opening(), logs);
        other.findAfterReading(tip).join();
        var before = logs.soundTerm(0);
        var partition = new TopicPartition("moved", 0);
        var copies = topics.describe("moved").orElseThrow().partitions().get(0).replicas();
        var turned = new NewPartitionReassignment(List.of(copies.get(1).id(), copies.get(0).id()));
        topics
            .admin()
            .alterPartitionReassignments(Map.of(partition, Optional.of(turned)))
            .all()
            .get();
        topics.admin().electLeaders(ElectionType.PREFERRED, Set.of(partition)).all().get();

        while (Objects.equals(before, logs.soundTerm(0))) {
          other.find(0, tip);
        }

        assertThat(logs.soundTerm(0)).as("the reading, once a look has ended").isNull();
        other.awaitGapsRead();
        assertThat(logs.soundTerm(0)).isNotNull();
      }
    }
  }

  /** If the 142 record batches before it were large, a reading would take a fetch for each. */
  @Test
  void aWideGapIsFoundInFewerFetchesThanRowsWaitFor() throws Exception {
    try (OwnBrokers brokers = new OwnBrokers(dir, 1, -1)) {
      brokers.start();
      try (OpenSink sink = OpenSink.begin(brokers.inside() + "/wide");
          TopicLink link = new TopicLink(brokers.inside(), "wide", 1)) {

        var small =
            sink.logs().pack(0, Collections.nCopies(200, new Logs.Entry(null, new byte[0], -1)));
        Tip tip = sink.start(0);
        for (int batch = 0; batch < 160; batch++) {
          var append = new Logs.Append(0, tip, small, 0);
          tip = sink.logs().append(List.of(append), System.currentTimeMillis()).get(0).get();
        }
        brokers.stop();
        loseAndAccept(brokers, Map.of("wide", Set.of(142, 143, 144, 145, 146, 147)));

        SinkPartition partition = new SinkPartition(link, "wide", 0);
        List<Long> ids = List.of(SinkPlan.read(sink.opening().plan()).producerId());
        var search =
            new HoleSearch(
                patiently(() -> partition.extent().get()),
                List.of(new GapReading.Author(ids, 0, tip, false)));
        for (int fetches = 0; fetches < 64 && !search.isOver(); fetches++) {
          patiently(
              () -> {
                search.fetch(partition);
                return true;
              });
        }
        assertThat(search.gap().what()).startsWith("1200 of the job's rows");
      }
    }
  }

  /** Its reading makes no headway, as if the old records were out of reach. */
  @Test
  void rowsWaitOnlyForTheBeginningOfAReadingAndAStopForAllOfIt() throws Exception {
    try (OwnBrokers brokers = new OwnBrokers(dir, 1, -1)) {
      brokers.start();
      try (OpenSink sink = filled(brokers, "out");
          TopicLink link = new TopicLink(brokers.inside(), "out", 1)) {
        Tip tip = sink.find(0, sink.opening().tips().get(0));
        SinkPartition partition = new SinkPartition(link, "out", 0);
        var extent = patiently(() -> partition.extent().get());
        brokers.stop();

        PinnedSink pinned = PinnedSink.read(sink.pinned());
        SinkPlan plan = SinkPlan.read(sink.opening().plan());
        try (GapWatch watch =
            new GapWatch(
                pinned,
                SinkHome.of(pinned, plan),
                plan.topics().get(0),
                new Writers(List.of(plan.producerId()), null, 0),
                new WatchedJobs(pinned),
                gap -> {})) {
          watch.check(partition, extent, tip, System.currentTimeMillis()).get();

          assertThat(watch.soundTerm(0)).isNull();
          assertThatThrownBy(() -> watch.requireRead(partition))
              .hasMessageContaining("to be read for lost rows");
        }
      }
    }
  }

  @Test
  void aPartitionIsSoundOnlyUnderTheLeaderThatItWasReadFrom() throws Exception {
    try (OwnBrokers brokers = new OwnBrokers(dir, 1, -1)) {
      brokers.start();
      try (OpenSink sink = filled(brokers, "middle");
          KafkaLogs logs =
              new KafkaLogs(
                  PinnedSink.read(sink.pinned()),
                  OpenSink.JOB,
                  SinkPlan.read(sink.opening().plan()))) {
        Tip tip = patiently(() -> logs.find(0, sink.opening().tips().get(0)).get());
        sink.awaitGapsRead();
        logs.requireSound(0);
        var before = logs.soundTerm(0);
        assertThat(before.identity()).isEqualTo(tip.identity());
        brokers.stop();
        loseAndAccept(brokers, Map.of("middle", Set.of(1)));

        logs.recall(0, before);
        var unused = new OpenSink(sink.address(), "", sink.opening(), logs).findAfterReading(tip);
        assertThat(logs.soundTerm(0)).isNull();
        assertThatThrownBy(() -> logs.requireSound(0)).hasMessageContaining("has lost 1 of");
      }
    }
  }

  @Test
  void aGapBeforeTheNewestTenMillionOffsetsIsNamed() throws Exception {
    try (OwnBrokers brokers = new OwnBrokers(dir, 1, -1)) {
      brokers.start();
      try (OpenSink sink = OpenSink.begin(brokers.inside() + "/old")) {
        Tip tip = sink.append(sink.append(sink.start(0), "a"), "lost");
        var empty = Collections.nCopies(20_000, new Logs.Entry(null, new byte[0], -1));
        List<Logs.Chunk> many = sink.logs().pack(0, empty);
        while (tip.entries() < 10_100_000) {
          var append = new Logs.Append(0, tip, many, 0);
          tip = sink.logs().append(List.of(append), System.currentTimeMillis()).get(0).get();
        }
        brokers.stop();
        loseAndAccept(brokers, Map.of("old", Set.of(1)));

        assertThat(catchThrowable(sink.findAfterReading(tip)::join))
            .as("the look after the reading")
            .isNotNull()
            .hasMessageContaining("has lost 1 of the job's rows");
      }
    }
  }

  @Test
  void aJobFromAnExportNamesTheLossOfTheExportedJobsRows() throws Exception {
    try (OwnBrokers brokers = new OwnBrokers(dir, 1, -1)) {
      brokers.start();
      try (OpenSink whole = filled(brokers, "none").succeed();
          OpenSink idle = filled(brokers, "end").succeed();
          OpenSink busy = filled(brokers, "all").succeed()) {
        Tip written = busy.append(busy.start(0), "own");
        for (OpenSink sink : List.of(whole, idle, busy)) {
          assertThat(sink.findAfterReading(sink.opening().tips().get(0)).get()).isNotNull();
        }
        brokers.stop();
        loseAndAccept(brokers, Map.of("end", Set.of(3), "all", Set.of(0, 1, 2, 3, 4)));

        assertThat(whole.findAfterReading(whole.opening().tips().get(0)).get().entries()).isZero();
        for (var each : Map.of(idle, idle.opening().tips().get(0), busy, written).entrySet()) {
          Throwable loss = catchThrowable(each.getKey().findAfterReading(each.getValue())::join);
          assertThat(loss).hasMessageContaining("before offset 4, where this job took over");
          String remedy = ((LogException) loss.getCause()).remedy();
          try (OpenSink accepted =
              each.getKey().reconnect(remedy.replaceAll(".*(accept_gaps=\\d+).*", "$1"))) {
            Tip found = accepted.findAfterReading(each.getValue()).get();
            assertThat(accepted.append(found, "own").entries()).isOne();
          }
        }
      }
    }
  }

  @Test
  void aLossBetweenAnExportAndTheSubmitFromItIsNamed() throws Exception {
    try (OwnBrokers brokers = new OwnBrokers(dir, 1, -1)) {
      brokers.start();
      Map<String, OpenSink> exported = new LinkedHashMap<>();
      Map<String, Tip> tips = new LinkedHashMap<>();
      for (String topic : LOSSES.keySet()) {
        try (OpenSink sink = filled(brokers, topic)) {
          exported.put(topic, sink);
          tips.put(topic, sink.find(0, sink.opening().tips().get(0)));
          sink.list(sink.find(sink.listLog(), sink.opening().tips().get(sink.listLog())), 0);
        }
      }
      brokers.stop();
      loseAndAccept(brokers, LOSSES);

      for (String topic : LOSSES.keySet()) {
        // The job in between writes nothing, and must pass on what it was told.
        try (OpenSink between = exported.get(topic).restoredJob(tips.get(topic));
            OpenSink restoredJob = between.restoredJob(between.opening().tips().get(0))) {
          for (OpenSink each : List.of(between, restoredJob)) {
            Throwable loss =
                catchThrowable(each.findAfterReading(each.opening().tips().get(0))::join);
            if (topic.equals("none")) {
              assertThat(loss).isNull();
            } else {
              assertThat(loss)
                  .as("the look after the reading of " + topic)
                  .hasMessageContainingAll("has lost", "an exported job's");
            }
          }
        }
      }
    }
  }

  /** Such a record would turn up later, and be taken for one of the job's next rows. */
  @Test
  void aFirstLookWaitsForARecordThatOnlyTheLeaderHas() throws Exception {
    try (OwnBrokers brokers = new OwnBrokers(dir, 3, -1)) {
      brokers.start();
      try (Topics topics = new Topics(brokers.inside())) {
        var led = new NewTopic("out", Map.of(0, List.of(0, 2)));
        topics.admin().createTopics(List.of(led)).all().get();
        assertThat(topics.describe("out")).isPresent();
      }
      Map<String, Object> leaderOnly = Map.of("acks", "1", "enable.idempotence", false);
      try (OpenSink sink =
              OpenSink.patiently(
                  () -> OpenSink.begin(brokers.inside() + "/out?accept=replication.factor"));
          var producer = brokers.inside().producer(Map.of(), leaderOnly)) {
        brokers.stopLast();
        OpenSink.patiently(() -> producer.send(new ProducerRecord<>("out", new byte[1])).get());

        assertThatThrownBy(() -> sink.start(0)).hasMessageContaining("not yet on all copies");
      }
    }
  }

  /** Only that answer tells of such a record. */
  @Test
  void aFirstLookFailsWhileTheLeadersOwnEndGoesUnanswered() throws Exception {
    try (OwnBrokers brokers = new OwnBrokers(dir, 1, 0)) {
      brokers.start();
      brokers.connectAfter(Duration.ZERO);
      filled(brokers, "out").close();
      try (TopicLink link = new TopicLink(brokers.outside(), "out", 1)) {
        SinkPartition partition = new SinkPartition(link, "out", 0);
        brokers.dropOwnEnds(true);
        for (int look = 0; look < 3; look++) {
          assertThat(patiently(() -> partition.extent().get()).end()).isEqualTo(4);
          assertThat(catchThrowable(partition.extentWithEarlierWrites()::join))
              .as("a look without the leader's own end")
              .hasCauseInstanceOf(LogException.class);
        }

        brokers.dropOwnEnds(false);
        assertThat(patiently(() -> partition.extentWithEarlierWrites().get()).end()).isEqualTo(4);
      }
    }
  }

  @Test
  void aSinkBeginsThoughItsLeaderServesOnlyTheOtherBrokers() throws Exception {
    try (OwnBrokers brokers = new OwnBrokers(dir, 3, 2)) {
      brokers.start();
      try (Topics topics = new Topics(brokers.inside())) {
        var led = new NewTopic("out", Map.of(0, List.of(2, 0, 1)));
        topics.admin().createTopics(List.of(led)).all().get();
        assertThat(topics.describe("out")).isPresent();
      }
      String pinned = new KafkaSinkProvider().pin(brokers.inside() + "/out", OpenSink.JOB);
      LogSink sink =
          new KafkaSink(PinnedSink.read(pinned).with(brokers.outside(), null), OpenSink.JOB);

      LogSink.Opening opening = null;
      for (int tries = 1; opening == null; tries++) {
        try {
          sink.reach();
          opening = sink.begin();
        } catch (IOException e) {
          assertThat(tries).as(e.toString()).isLessThan(5);
        }
      }
      try (OpenSink open = new OpenSink("", pinned, opening, sink.open(opening.plan()))) {
        assertThat(fill(open, "a").entries()).isOne();
      }
    }
  }

  /** As on a starved machine. A call waits only a second for its connection. */
  @Test
  void aJobFromAnExportBeginsThoughEveryConnectionIsSlowToStart() throws Exception {
    try (OwnBrokers brokers = new OwnBrokers(dir, 1, 0)) {
      brokers.start();
      brokers.connectAfter(Duration.ofMillis(1_200));
      OpenSink exported = filled(brokers, "out");
      exported.close();
      var slow =
          new KafkaConnection(brokers.outside().bootstrap(), Map.of("request.timeout.ms", "20000"));
      PinnedSink pinned = PinnedSink.read(exported.pinned()).inheriting().with(slow, null);

      LogSink.Opening opening = patiently(new KafkaSink(pinned, OpenSink.JOB)::begin);
      assertThat(SinkPlan.read(opening.plan()).topics().get(0).inherited().endOf(0)).isEqualTo(4);
    }
  }

  /** Each topic has one copy, so its lead moves no more than it would without the ACL. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLeaderThatIsOutOfReachAndCannotBeReplacedIsWrittenToByADetour(boolean isSecure)
      throws Exception {
    try (OwnBrokers brokers = new OwnBrokers(dir, 3, 2)) {
      if (isSecure) {
        brokers.secure();
      }
      brokers.start();
      try (Topics topics = new Topics(brokers.inside())) {
        for (String name : List.of("out", "out._batches", "out._claims")) {
          var led = new NewTopic(name, Map.of(0, List.of(2)));
          led.configs(Map.of("min.insync.replicas", "1"));
          topics.admin().createTopics(List.of(led)).all().get();
          assertThat(topics.describe(name)).isPresent();
        }
      }
      String address = brokers.inside() + "/out?accept=replication.factor,min.insync.replicas";
      String pinned = new KafkaSinkProvider().pin(address, OpenSink.JOB);
      LogSink sink =
          new KafkaSink(PinnedSink.read(pinned).with(brokers.outside(), null), OpenSink.JOB);
      Detours.offer(brokers::carry);

      LogSink.Opening opening = patiently(sink::begin);
      try (OpenSink open = new OpenSink("", pinned, opening, sink.open(opening.plan()))) {
        patiently(() -> open.logs().claimFrom(5).get());
        fill(open, "a", "b");
        assertThat(open.find(0, opening.tips().get(0)).entries()).isEqualTo(2);
      }
    } finally {
      Detours.offer(null);
    }
  }

  /** Kafka's admin client takes no detour, so its check never ends. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSinkThatReachesItsOnlyBrokerByADetourChecksItsTopicsThatWay(boolean isSafe)
      throws Exception {
    try (OwnBrokers brokers = new OwnBrokers(dir, 1, 0)) {
      brokers.start();
      if (!isSafe) {
        try (Topics topics = new Topics(brokers.inside())) {
          topics.createIfMissing("out", 1, Map.of("flush.messages", "9"));
        }
      }
      OpenSink first = OpenSink.begin(brokers.inside() + "/out?accept=flush.messages");
      PinnedSink pinned =
          PinnedSink.read(first.pinned()).accepting(List.of()).with(brokers.outside(), null);
      Detours.offer(brokers::carry);

      try (OpenSink cutOff = first.with(pinned.write())) {
        Tip end = cutOff.find(cutOff.listLog(), cutOff.opening().tips().get(cutOff.listLog()));
        Throwable refusal = catchThrowable(() -> cutOff.list(end, 0));
        assertThat(String.valueOf(refusal)).contains(isSafe ? "null" : "flush.messages=9");
      }
    } finally {
      Detours.offer(null);
    }
  }

  /** Makes the first write, however slow the other copies are. */
  private static Tip fill(OpenSink sink, String... words) throws IOException {
    return patiently(
        () -> {
          Tip at = sink.start(0);
          return at.entries() > 0 ? at : sink.append(at, words);
        });
  }

  /** A sink with four record batches of one row. */
  private static OpenSink filled(OwnBrokers brokers, String topic) throws IOException {
    OpenSink sink = OpenSink.begin(brokers.inside() + "/" + topic);
    Tip tip = sink.start(0);
    for (int batch = 0; batch < 4; batch++) {
      tip = sink.append(tip, "a");
    }
    return sink;
  }

  private static void loseAndAccept(OwnBrokers brokers, Map<String, Set<Integer>> losses)
      throws Exception {
    for (var loss : losses.entrySet()) {
      Path segment =
          brokers.folder(0).resolve("topics/" + loss.getKey() + "-0/" + "0".repeat(20) + ".log");
      ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(segment));
      int last = loss.getValue().stream().reduce(-1, Math::max);
      for (int batch = 0, at = 0; batch <= last; batch++) {
        at += Long.BYTES + Integer.BYTES + bytes.getInt(at + Long.BYTES);
        if (loss.getValue().contains(batch)) {
          bytes.put(at - 1, (byte) ~bytes.get(at - 1));
        }
      }
      Files.write(segment, bytes.array());
    }
    Future<?> started =
        CompletableFuture.runAsync(
            new FutureTask<>(
                () -> {
                  brokers.start();
                  return true;
                }));
    Path named = brokers.folder(0).resolve("loss");
    while (!Files.exists(named)) {
      assertThat(started).isNotDone();
      Thread.sleep(20);
    }
    Files.move(named, named.resolveSibling("loss.accepted"));
    started.get();
  }

  private static LogException awaitGap(OpenSink sink, Tip known) throws InterruptedException {
    return (LogException) catchThrowable(sink.findAfterReading(known)::join).getCause();
  }
}
