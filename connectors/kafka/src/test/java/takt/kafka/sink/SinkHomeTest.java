package takt.kafka.sink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import takt.api.connector.LogSink;
import takt.api.connector.Logs.Tip;
import takt.kafka.SharedBroker;
import takt.testsupport.KnownBug;

/** Another cluster at the sink's address is played by a plan that names another than the shared. */
@Timeout(120)
class SinkHomeTest {
  @Test
  void anotherClusterGetsNeitherARowNorAClaimUntilItIsAccepted() throws Exception {
    String topic = SharedBroker.newName();
    String here = SharedBroker.TOPICS.clusterId();
    try (OpenSink first = OpenSink.begin(topic, "")) {
      KafkaSink sink = new KafkaSink(PinnedSink.read(first.pinned()), OpenSink.JOB);
      SinkPlan plan = SinkPlan.read(sink.tiedToItsSystem(first.opening()).plan());
      assertThat(plan.cluster()).isEqualTo(here);

      var opening = new LogSink.Opening(plan.in("true-one").write(), 0, first.opening().tips());
      var logs = PatientLogs.of(sink.open(opening.plan()));
      try (OpenSink astray = new OpenSink(first.address(), first.pinned(), opening, logs)) {
        assertThatThrownBy(() -> astray.start(0)).hasMessageContainingAll("true-one", here);
        assertThatThrownBy(() -> astray.append(opening.tips().get(0), "astray"))
            .hasMessageContaining("true-one");
        assertThatThrownBy(logs.claimFrom(0)::join).hasMessageContaining("true-one");
        assertThat(SharedBroker.values(topic + "._claims")).isEmpty();
        assertThatThrownBy(() -> astray.reconnect("accept_cluster=third"))
            .hasMessageContaining(here);

        try (OpenSink moved = astray.reconnect("accept_cluster=" + here)) {
          moved.append(moved.start(0), "accepted");
          var partition = new TopicPartition(topic, 0);
          assertThat(
                  SharedBroker.ADMIN
                      .describeProducers(List.of(partition))
                      .partitionResult(partition)
                      .get()
                      .activeProducers())
              .as("the new cluster may give the old one's producer id to another")
              .singleElement()
              .matches(writer -> writer.producerId() != plan.producerId());
          try (OpenSink again = moved.reconnect("accept_cluster=" + here)) {
            assertThat(again.start(0).entries()).as("its own row is still known").isOne();
          }
        }
      }
      assertThat(SharedBroker.values(topic)).containsExactly("accepted");
    }
  }

  @Test
  void aSinkOfAnEarlierReleaseKnowsItsCluster() throws Exception {
    try (OpenSink sink = OpenSink.begin(SharedBroker.newName(), "")) {
      SinkPlan plan = SinkPlan.read(sink.opening().plan());
      PinnedSink tied = PinnedSink.read(sink.review().orElseThrow().dating().pinnedFrom(1));

      assertThat(SinkHome.of(tied, plan).refusalOf("other"))
          .as("the refusal of another cluster")
          .isNotNull();
      assertThat(tied.producerIds(plan)).containsExactly(plan.producerId());
      assertThat(from(sink, null, 0).review()).as("while another cluster answers").isEmpty();
    }
  }

  @Test
  void aSinkOfAnEarlierReleaseTakesNewIdsOnlyInAnotherCluster() throws Exception {
    try (OpenSink sink = OpenSink.begin(SharedBroker.newName(), "");
        OpenSink tied = sink.reconnect(acceptance());
        OpenSink moved = from(sink, null, 0).reconnect(acceptance())) {
      assertThat(idsOf(tied)).isEqualTo(idsOf(sink));
      assertThat(idsOf(moved)).hasSize(1).isNotEqualTo(idsOf(sink));
    }
  }

  @Test
  void aSinkThatReturnsToAClusterHasItsIdsAgain() throws Exception {
    try (OpenSink sink = OpenSink.begin(SharedBroker.newName(), "");
        OpenSink moved = from(sink, "a", 0).reconnect(acceptance() + "&accept_loss=1")) {
      moved.list(moved.start(moved.listLog()), 0);
      PinnedSink pin = PinnedSink.read(moved.pinned());
      Accepted inA =
          pin.accepted()
              .in(SharedBroker.TOPICS.clusterId(), new Accepted.Stay(idsOf(moved), 0))
              .in("a", new Accepted.Stay(List.of(-7L, -8L), 0));
      try (OpenSink back = moved.with(pin.with(pin.connection(), inA).write());
          OpenSink again = back.reconnect(acceptance())) {
        assertThatThrownBy(() -> back.reconnect("")).hasMessageContaining(acceptance());
        assertThat(idsOf(again)).hasSize(2).isEqualTo(idsOf(moved));
        assertThat(again.start(again.listLog()).entries()).isOne();
      }
    }
  }

  /** The mirror's producer is played by the first opening. */
  @Test
  void aSinkGoesOnInAMirrorUnlessThatCouldRepeatRows() throws Exception {
    String topic = SharedBroker.newName();
    try (OpenSink mirror = OpenSink.begin(topic, "")) {
      mirror.append(mirror.start(0), "a", "b");
      mirror.list(mirror.start(mirror.listLog()), 0);
      assertThatThrownBy(() -> from(mirror, "a", 1).reconnect(acceptance()))
          .hasMessageContaining("accept_repeats=2");
      from(mirror, "a", 1).reconnect(acceptance() + "&accept_repeats=2").close();

      try (OpenSink moved = from(mirror, "a", 2).reconnect(acceptance())) {
        moved.append(moved.start(0), "c");
        moved.list(moved.start(moved.listLog()), 1);
      }
      assertThat(SharedBroker.values(topic)).containsExactly("a", "b", "c");
    }
  }

  @Test
  @KnownBug(id = "R4-T43", failsWith = "another job from the same export")
  void alsoIfTheMirrorCopiesAMarkerAfterTheMove() throws Exception {
    String topic = SharedBroker.newName();
    try (OpenSink mirror = OpenSink.begin(topic, "")) {
      mirror.append(mirror.start(0), "a", "b");
      try (OpenSink moved = from(mirror, "a", 2).reconnect(acceptance());
          OpenSink lagging = mirror.with(mirror.pinned())) {
        lagging.list(lagging.start(lagging.listLog()), 0);
        moved.append(moved.start(0), "c");
        moved.list(moved.start(moved.listLog()), 1);
      }
      assertThat(SharedBroker.values(topic)).containsExactly("a", "b", "c");
    }
  }

  private static String acceptance() throws Exception {
    return "accept_cluster=" + SharedBroker.TOPICS.clusterId();
  }

  private static List<Long> idsOf(OpenSink sink) throws Exception {
    return PinnedSink.read(sink.pinned()).producerIds(SinkPlan.read(sink.opening().plan()));
  }

  /** The sink as if it had written so many rows to other topics. */
  private static OpenSink from(OpenSink sink, String cluster, long rows) throws Exception {
    String plan = SinkPlan.read(sink.opening().plan()).in(cluster).write();
    var tips = List.of(new Tip(rows, rows, 1), new Tip(0, 0, 2), new Tip(0, 0, 3));
    return new OpenSink(
        sink.address(), sink.pinned(), new LogSink.Opening(plan, 1, tips), sink.logs());
  }

  @Test
  void theClusterIsStoredInNewVersions() throws Exception {
    String plan =
        """
        {"version":3,"producer_id":9,"topics":[],"old_shards":[],"cluster":"a"}\
        """;
    String accepted =
        """
        "accepted":{"loss_before":0,"producer_ids":[],"repeats_before":0,"gaps_before_ms":0,"cluster":"b",\
        "stays":{"b":{"producer_ids":[4],"copied_before":6}}},\
        """;
    String limits = "\"limits\":[{\"from_batch\":8,\"max_batch_bytes\":[5000]}]}";
    String pin =
        """
        {"version":5,"connection":{"bootstrap":"h:1","settings":{}},"topics":["t"],\
        "markers":"t._batches","format":"csv",\
        """
            + accepted
            + "\"risks\":[\"flush.messages\"],"
            + limits;
    String facts =
        """
        {"version":3,"base":"t","main":"all","writing":{"format":"csv",\
        """
            + accepted
            + """
 "schemas":{"outputs":[{"name":"all","columns":[{"name":"n","type":"TEXT"}],"has_keys":false}],"ids":[3]},\
 """
            + limits
            + "}";

    assertThat(new SinkPlan(9, List.of(), List.of()).in("a").write()).isEqualTo(plan);
    assertThat(PinnedSink.read(pin).write()).isEqualTo(pin);
    assertThat(SinkFacts.read(facts).write()).isEqualTo(facts);
    assertThat(SinkHome.of(PinnedSink.read(pin), SinkPlan.read(plan)).cluster()).isEqualTo("b");
  }
}
