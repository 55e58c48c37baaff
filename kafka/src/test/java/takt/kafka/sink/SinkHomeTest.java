package takt.kafka.sink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import takt.api.connector.LogSink;
import takt.kafka.SharedBroker;
import takt.knownbugs.KnownBug;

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
  @KnownBug(id = "R4-T14", failsWith = "[the refusal of another cluster]")
  void aSinkOfAnEarlierReleaseKnowsItsCluster() throws Exception {
    try (OpenSink sink = OpenSink.begin(SharedBroker.newName(), "")) {
      var home = SinkHome.of(PinnedSink.read(sink.pinned()), SinkPlan.read(sink.opening().plan()));
      assertThat(home.refusalOf("other")).as("the refusal of another cluster").isNotNull();
    }
  }

  @Test
  void aSinkOfAnEarlierReleaseTakesNewIdsAtItsSecondCluster() throws Exception {
    try (OpenSink sink = OpenSink.begin(SharedBroker.newName(), "")) {
      PinnedSink pin = PinnedSink.read(sink.pinned());
      SinkPlan plan = new SinkPlan(9, List.of(), List.of());
      Accepted tied = Accepted.NOTHING.withCluster("a", List.of(10L));
      Accepted moved = tied.withCluster("b", List.of(11L));

      assertThat(pin.with(pin.connection(), tied).producerIds(plan)).containsExactly(9L);
      assertThat(pin.with(pin.connection(), moved).producerIds(plan)).containsExactly(11L);
    }
  }

  @Test
  void theClusterIsStoredInNewVersions() throws Exception {
    String plan =
        """
        {"version":3,"producer_id":9,"topics":[],"old_shards":[],"cluster":"a"}\
        """;
    String accepted =
        """
        "accepted":{"loss_before":0,"producer_ids":[],"repeats_before":0,"gaps_before_ms":0,"cluster":"b"}}\
        """;
    String pin =
        """
        {"version":5,"connection":{"bootstrap":"h:1","settings":{}},"topics":["t"],\
        "markers":"t._batches","format":"csv",\
        """
            + accepted;
    String facts =
        """
        {"version":3,"base":"t","main":"all","writing":{"format":"csv",\
        """
            + accepted
            + "}";

    assertThat(new SinkPlan(9, List.of(), List.of()).in("a").write()).isEqualTo(plan);
    assertThat(PinnedSink.read(pin).write()).isEqualTo(pin);
    assertThat(SinkFacts.read(facts).write()).isEqualTo(facts);
    assertThat(SinkHome.of(PinnedSink.read(pin), SinkPlan.read(plan)).cluster()).isEqualTo("b");
  }
}
