package takt.cli.kafka;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static takt.cli.kafka.KafkaCluster.takt;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import takt.broker.Broker;
import takt.broker.BrokerOptions;
import takt.broker.Ensemble;
import takt.kafka.KafkaConnection;
import takt.kafka.Topics;
import takt.testsupport.ReservedPorts;
import takt.tools.bench.BenchCluster;

@Timeout(240)
class HiddenListingTest {
  private static final String LISTING = "out._batches";
  private static final Map<String, String> WITH_ACLS =
      Map.of(
          "authorizer.class.name",
          "org.apache.kafka.metadata.authorizer.StandardAuthorizer",
          "allow.everyone.if.no.acl.found",
          "true");

  @Test
  void aJobFromAnExportIsRefusedATopicThatAHiddenListingMayCover(@TempDir Path dir)
      throws Exception {
    var member =
        new Ensemble.Member(
            "127.0.0.1", ReservedPorts.take(), ReservedPorts.take(), ReservedPorts.take());
    var ensemble = new Ensemble(Ensemble.newClusterId(1), List.of(member));
    Broker broker =
        Broker.start(
            new BrokerOptions(dir.resolve("broker"), 0, ensemble, Optional.empty(), false),
            WITH_ACLS);
    try (broker;
        Topics topics = new Topics(new KafkaConnection(member.clientAddress(), Map.of()));
        var producer = topics.connection().producer(Map.of(), Map.of());
        KafkaCluster cluster = new KafkaCluster(dir.resolve("cluster"))) {
      String at = "--cluster=" + cluster.local.folder();
      String sink = "kafka://" + member.clientAddress() + "/out";
      cluster.submitFraud("old", cluster.address("in?partitions=1"), sink);
      cluster.ingest("old", "application/json", KafkaJobsTest.lines(0, 1));
      BenchCluster.await("a record", () -> cluster.client.job("old").records() == 1);
      takt("stop", at, "--name=old");
      Path export = dir.resolve("export");
      takt("export", at, "--name=old", "--to=" + export);
      topics.createIfMissing("out.decisions", 1, Map.of());
      producer.send(new ProducerRecord<>("out.decisions", new byte[1])).get();
      hideListing(topics);

      assertThatThrownBy(
              () ->
                  takt(
                      "submit",
                      at,
                      "--name=next",
                      "--from=" + export,
                      "--source=" + cluster.address("in"),
                      "--sink=" + sink + ".decisions"))
          .hasMessageContainingAll(LISTING, "add an ACL");
    }
  }

  private static void hideListing(Topics topics) throws Exception {
    var denial =
        new AclBinding(
            new ResourcePattern(ResourceType.TOPIC, LISTING, PatternType.LITERAL),
            new AccessControlEntry("User:*", "*", AclOperation.ALL, AclPermissionType.DENY));
    topics.admin().createAcls(List.of(denial)).all().get();
    while (topics.admin().listTopics().names().get().contains(LISTING)) {
      Thread.sleep(10);
    }
  }
}
