package takt.kafka.sink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static takt.kafka.SharedBroker.createTopic;
import static takt.kafka.SharedBroker.newName;

import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import takt.api.connector.Logs;
import takt.api.connector.SinkContext;
import takt.kafka.SharedBroker;

/** Settings of a sink's topics that change while the job runs. */
@Timeout(180)
class SinkReviewTest {
  private static final Logs.Spread NARROW = new Logs.Spread(0, 1);

  private final KafkaSinkProvider provider = new KafkaSinkProvider();
  private final String topic = newName();

  @Test
  void eachBatchKeepsTheLimitThatItHadAlsoInARestoredJob() throws Exception {
    createTopic(topic, 1, Map.of("max.message.bytes", "2000"));
    try (OpenSink first = OpenSink.begin(topic, "");
        OpenSink raised = withLimit(first, 20_000, 5);
        OpenSink lowered = withLimit(raised, 1_000, 9)) {
      assertThat(lowered.review()).isEmpty();
      String facts = provider.facts(lowered.pinned(), OpenSink.JOB, first.opening());
      String restoredJobs =
          provider
              .pinToTakeOver(first.address(), facts, first.opening(), OpenSink.JOB)
              .orElseThrow();
      try (OpenSink restoredJob = lowered.with(restoredJobs)) {
        Word large = new Word("x".repeat(3_000));
        assertThat(List.of(4, 5, 8, 9))
            .map(batch -> restoredJob.logs().logOf(batch, 0, large, NARROW, 0))
            .containsExactly(1, 0, 0, 1);
        assertThat(restoredJob.logs().encode(4, 0, large).value())
            .asString()
            .contains("bytes=2000;");
        assertThat(restoredJob.logs().encode(5, 0, large).value()).hasSize(3_000);
      }
    }
  }

  @Test
  void aRestoredJobExtendsAnEarlierPlanAsItsOriginalJobHas() throws Exception {
    createTopic(topic, 1, Map.of("max.message.bytes", "2000"));
    createTopic(topic + ".more", 2, Map.of("max.message.bytes", "2500"));
    var more = new SinkContext.Output("more", Word.OUTPUTS.get(0).columns());
    var job = new SinkContext("job", 7, List.of(Word.OUTPUTS.get(0), more, Word.OUTPUTS.get(1)));
    try (OpenSink first = OpenSink.begin(topic, "");
        OpenSink raised = withLimit(first, 20_000, 5)) {
      String pinned = provider.widen(raised.pinned(), OpenSink.JOB, job);
      assertThat(provider.review(pinned, job, first.opening())).isEmpty();
      String facts = provider.facts(pinned, job, first.opening());
      String restoredJobs =
          provider.pinToTakeOver(first.address(), facts, first.opening(), job).orElseThrow();

      try (Logs logs = provider.open(restoredJobs, job).open(first.opening().plan())) {
        Word large = new Word("x".repeat(3_000));
        assertThat(logs.logOf(5, 0, large, NARROW, 0)).isZero();
        assertThat(logs.logOf(5, 1, new Word("small"), NARROW, 0)).isOne();
        assertThat(logs.logOf(5, 1, large, NARROW, 0)).as("the log of the rejects").isEqualTo(3);
      }
    }
  }

  @Test
  void aSinkWaitsWhileATopicIsUnsafeUnlessThatIsAccepted() throws Exception {
    String setting = "unclean.leader.election.enable";
    try (OpenSink first = OpenSink.begin(topic, "");
        OpenSink sink = first.with(provider.completed(first.pinned(), first.address()))) {
      SinkLimitsTest.set(topic, setting, "true");
      while (!refusalOfAMarker(sink).contains(setting + "=true")) {
        Thread.sleep(100);
      }
      assertThatThrownBy(() -> sink.append(sink.start(0), "a")).hasMessageContaining(setting);

      SinkLimitsTest.set(topic, setting, "false");
      while (!refusalOfAMarker(sink).isEmpty()) {
        Thread.sleep(100);
      }
      try (OpenSink accepting = sink.reconnect("accept=" + setting)) {
        assertThat(PinnedSink.read(accepting.pinned()).risks()).containsExactly(setting);
      }
    }
  }

  @Test
  void aNewPublisherListsNothingWhileATopicIsUnsafe() throws Exception {
    String setting = "unclean.leader.election.enable";
    try (OpenSink first = OpenSink.begin(topic, "");
        OpenSink sink = first.with(provider.completed(first.pinned(), first.address()))) {
      SinkLimitsTest.set(topic, setting, "true");
      while (!refusalOfAMarker(sink).contains(setting)) {
        Thread.sleep(100);
      }
      try (OpenSink restarted = sink.with(sink.pinned())) {
        assertThat(refusalOfAMarker(restarted)).contains(setting);
      }
    }
  }

  /** The check fails at the topic of rejects, which no marker needs. */
  @Test
  void norIfItsFirstCheckFails() throws Exception {
    String setting = "unclean.leader.election.enable";
    try (OpenSink first = OpenSink.begin(topic, "")) {
      String rejects = PinnedSink.read(first.pinned()).topics().get(1);
      SharedBroker.set(topic, setting, "true");
      SharedBroker.hide(rejects);
      try (OpenSink sink = first.with(provider.completed(first.pinned(), first.address()))) {
        assertThat(refusalOfAMarker(sink))
            .as("the refusal of a marker")
            .containsAnyOf(setting, rejects);
      }
    }
  }

  @Test
  void norIfAnotherOfItsTopicsHasBeenDeleted() throws Exception {
    String setting = "unclean.leader.election.enable";
    try (OpenSink first = OpenSink.begin(topic, "");
        OpenSink sink = first.with(provider.completed(first.pinned(), first.address()))) {
      SinkLimitsTest.set(topic, setting, "true");
      while (!refusalOfAMarker(sink).contains(setting)) {
        Thread.sleep(100);
      }
      SharedBroker.ADMIN.deleteTopics(List.of(topic + ".rejects")).all().get();
      while (SharedBroker.TOPICS.describe(topic + ".rejects").isPresent()) {
        Thread.sleep(100);
      }
      try (OpenSink restarted = sink.with(sink.pinned())) {
        assertThat(refusalOfAMarker(restarted)).contains(setting);
      }
    }
  }

  @Test
  void anEarlierReleasesSinkHasAcceptedNoRisk() throws Exception {
    createTopic(topic, 1, Map.of("flush.messages", "9"));
    try (OpenSink sink = OpenSink.begin(topic, "accept=flush.messages")) {
      String next = sink.review().orElseThrow().dating().pinnedFrom(1);
      assertThat(PinnedSink.read(next).risks()).isEmpty();
    }
  }

  @Test
  void anEarlierReleasesSinkKeepsARiskThatIsAcceptedBeforeItsFirstReview() throws Exception {
    createTopic(topic, 1, Map.of("flush.messages", "9"));
    try (OpenSink sink = OpenSink.begin(topic, "accept=flush.messages");
        OpenSink accepting = sink.reconnect("accept=unclean.leader.election.enable")) {
      assertThat(PinnedSink.read(accepting.pinned()).risks())
          .containsExactly("unclean.leader.election.enable");
    }
  }

  @Test
  void aLoginThatMayNotReadTheSettingsIsRefusedAndListsNothing() throws Exception {
    try (OpenSink first = OpenSink.begin(topic, "");
        OpenSink sink = first.with(provider.completed(first.pinned(), first.address()))) {
      var unused = sink.start(sink.listLog());
      var denial =
          new AclBinding(
              new ResourcePattern(ResourceType.TOPIC, topic, PatternType.LITERAL),
              new AccessControlEntry(
                  "User:*", "*", AclOperation.DESCRIBE_CONFIGS, AclPermissionType.DENY));
      var rest =
          new AclBinding(
              denial.pattern(),
              new AccessControlEntry("User:*", "*", AclOperation.ALL, AclPermissionType.ALLOW));
      SharedBroker.ADMIN.createAcls(List.of(rest, denial)).all().get();
      while (!refusalOfAMarker(sink).contains("a check of the settings")) {
        Thread.sleep(100);
      }

      assertThatThrownBy(() -> sink.reconnect("")).hasMessageContaining("lacks DescribeConfigs");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTopicThatTaktMakesTakesARowOfEightMegabytes(boolean wasMadeForASource) throws Exception {
    if (wasMadeForASource) {
      SharedBroker.TOPICS.createIfMissing(topic, 1, Map.of());
    }
    byte[] noise = new byte[6 << 20];
    new Random(1).nextBytes(noise);
    String large = Base64.getEncoder().encodeToString(noise);
    try (OpenSink sink = OpenSink.begin(topic, "")) {
      assertThat(sink.logs().logOf(0, 0, new Word(large), NARROW, 0)).isZero();
      sink.append(sink.start(0), large);
    }
    assertThat(SharedBroker.values(topic)).map(String::length).containsExactly(large.length());
  }

  private static String refusalOfAMarker(OpenSink sink) {
    Throwable refusal = catchThrowable(() -> sink.list(sink.start(sink.listLog()), 0));
    return refusal == null ? "" : refusal.toString();
  }

  private OpenSink withLimit(OpenSink sink, int bytes, long fromBatch) throws Exception {
    SinkLimitsTest.set(topic, "max.message.bytes", "" + bytes);
    return sink.withOtherLimitsFrom(fromBatch);
  }
}
