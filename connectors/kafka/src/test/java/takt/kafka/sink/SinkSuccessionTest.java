package takt.kafka.sink;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static takt.kafka.SharedBroker.address;
import static takt.kafka.SharedBroker.consume;
import static takt.kafka.SharedBroker.createTopic;
import static takt.kafka.SharedBroker.deleteTopic;
import static takt.kafka.SharedBroker.newName;

import com.sun.net.httpserver.HttpServer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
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
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import takt.api.connector.LogException;
import takt.api.connector.LogSink;
import takt.api.connector.Logs;
import takt.api.connector.Logs.Tip;
import takt.api.connector.SinkContext;
import takt.kafka.SharedBroker;

/** How a job from an export goes on in the exported job's topics. */
@Timeout(120)
class SinkSuccessionTest {
  /** The job after an upgrade that has added an output, which it defines first. */
  private static final SinkContext UPGRADED =
      new SinkContext(
          "job",
          OpenSink.JOB.jobId(),
          Stream.concat(
                  Stream.of(new SinkContext.Output("audits", List.of())), Word.OUTPUTS.stream())
              .toList());

  private static final String UNCHECKED = "accept=unchecked_export";

  private final KafkaSinkProvider provider = new KafkaSinkProvider();
  private final String topic = newName();

  @Test
  void eachOutputKeepsItsTopicWhateverTheOrderOfTheirDefinition() throws Exception {
    String facts = provider.facts(provider.pin(address(topic, ""), OpenSink.JOB), OpenSink.JOB);
    assertThat(facts)
        .isEqualTo(
            "{\"version\":2,\"base\":\""
                + topic
                + "\",\"main\":\"words\",\"writing\":{\"format\":\"json\"}}");

    String next = provider.pinFrom(address(topic, "key=word"), facts, UPGRADED);
    assertThat(PinnedSink.read(next).topics())
        .containsExactly(topic + ".audits", topic, topic + ".rejects");
    assertThat(provider.facts(next, UPGRADED))
        .isEqualTo(facts.replace("}}", ",\"key\":\"word\"}}"));
    String ofVersion1 = "{\"version\":1,\"base\":\"" + topic + "\",\"main\":\"words\"}";
    assertThat(provider.pinFrom(address(topic, "key=word"), ofVersion1, UPGRADED)).isEqualTo(next);
    assertThat(provider.widen(next, UPGRADED, UPGRADED)).isEqualTo(next);

    String other = newName();
    assertThat(PinnedSink.read(provider.pinFrom(address(other, ""), facts, UPGRADED)).topics())
        .startsWith(other, other + ".words");
  }

  @ParameterizedTest
  @CsvSource({"key=word, ''", "format=csv, ''", "'', key=word", "'', format=csv"})
  void aTopicKeepsItsKeyAndFormatBeforeItIsOpened(String before, String after) throws Exception {
    String facts = provider.facts(provider.pin(address(topic, before), OpenSink.JOB), OpenSink.JOB);

    String same = provider.pinFrom(address(topic, before), facts, OpenSink.JOB);
    String other = provider.pinFrom(address(topic, after), facts, OpenSink.JOB);

    assertThat(ExportedTopics.of(other, facts)).isEqualTo(ExportedTopics.OF_THAT_NAME);
    ExportedTopics.requireSameWriting(same, facts);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> ExportedTopics.requireSameWriting(other, facts))
        .withMessageContaining("give the address as it was");
  }

  @Test
  void aTopicKeepsItsFormatPastAJobThatNeverOpenedIt() throws Exception {
    try (OpenSink sink = OpenSink.begin(topic, "")) {
      String first = provider.facts(sink.pinned(), OpenSink.JOB, sink.opening());
      String facts =
          provider.facts(provider.pinFrom(sink.address(), first, OpenSink.JOB), OpenSink.JOB);

      String other = provider.pinFrom(address(topic, "format=csv"), facts, OpenSink.JOB);

      assertThatIllegalArgumentException()
          .isThrownBy(() -> ExportedTopics.requireSameWriting(other, facts))
          .withMessageContaining("format=json");
    }
  }

  @ParameterizedTest
  @CsvSource({"key=word, ''", "format=csv, ''", "'', key=word", "'', format=csv"})
  void aTopicKeepsItsKeyAndFormat(String before, String after) throws Exception {
    try (OpenSink sink = OpenSink.begin(topic, before)) {
      String facts = provider.facts(sink.pinned(), OpenSink.JOB, sink.opening());

      String other = provider.pinFrom(address(topic, after), facts, OpenSink.JOB);
      String elsewhere = provider.pinFrom(address(topic + "-new", after), facts, OpenSink.JOB);

      assertThat(ExportedTopics.of(other, facts)).isEqualTo(ExportedTopics.THE_SAME);
      assertThat(ExportedTopics.of(elsewhere, facts)).isEqualTo(ExportedTopics.OTHERS);
      ExportedTopics.requireSameWriting(sink.pinned(), facts);
      assertThatIllegalArgumentException()
          .isThrownBy(() -> ExportedTopics.requireSameWriting(other, facts))
          .withMessageContaining("give the address as it was");
      if (!after.isEmpty()) {
        assertThatIllegalArgumentException()
            .isThrownBy(() -> provider.repin(sink.pinned(), address(topic, after), OpenSink.JOB))
            .withMessageContaining("is fixed at the submit");
      }
    }
  }

  @Test
  void anExportWithoutFactsIsRefusedUnlessTheTopicsShowWhereEachOutputWent() throws Exception {
    try (OpenSink sink = OpenSink.begin(topic, "")) {
      sink.list(sink.start(sink.listLog()), 0);
    }
    assertThatIllegalArgumentException()
        .isThrownBy(() -> provider.pinFrom(address(topic, ""), "", UPGRADED))
        .withMessageContaining("which output went to topic");

    createTopic(topic + ".audits", 1, Map.of());
    assertThat(PinnedSink.read(provider.pinFrom(address(topic, UNCHECKED), "", UPGRADED)).topics())
        .containsExactly(topic + ".audits", topic, topic + ".rejects");
  }

  /** The job has dropped the output that went to the plain topic. */
  @Test
  void alsoIfOnlyOneOutputIsLeft() throws Exception {
    try (OpenSink sink = OpenSink.begin(topic, "")) {
      sink.list(sink.start(sink.listLog()), 0);
    }
    assertThat(
            PinnedSink.read(provider.pinFrom(address(topic, UNCHECKED), "", OpenSink.JOB)).topics())
        .containsExactly(topic, topic + ".rejects");

    createTopic(topic + ".words", 1, Map.of());
    assertThatIllegalArgumentException()
        .isThrownBy(() -> provider.pinFrom(address(topic, ""), "", OpenSink.JOB))
        .withMessageContaining("which output went to topic");
  }

  @ParameterizedTest
  @CsvSource({"'', .words, 4", ".words, '', 4", "'', .other, 0", "'', .audits, 0"})
  void aTopicCountsAsFilledUnderEachAddressThatGivesItTheOutput(
      String before, String after, long nextBatch) throws Exception {
    SinkContext first = before.isEmpty() ? UPGRADED : OpenSink.JOB;
    SinkContext second = after.isEmpty() ? UPGRADED : OpenSink.JOB;
    LogSink old = provider.open(provider.pin(address(topic + before, ""), first), first);
    LogSink.Opening opening = OpenSink.patiently(old::begin);
    try (var sink = new OpenSink("", "", opening, PatientLogs.of(old.open(opening.plan())))) {
      sink.list(sink.start(sink.listLog()), 3);
    }
    SharedBroker.send(topic + ".words", 0, System.currentTimeMillis(), "row");

    String next = provider.pin(address(topic + after, ""), second);

    assertThat(provider.open(next, second).filled().nextBatch()).isEqualTo(nextBatch);
  }

  @Test
  void aForgottenOpeningIsNoticedThoughItHasListedNothing() throws Exception {
    try (OpenSink sink = OpenSink.begin(topic, "");
        OpenSink restored = sink.forgotten()) {
      assertThat(SharedBroker.TOPICS.describe(topic + "._claims"))
          .as("from the submit")
          .isPresent();
      sink.claimFrom(0);
      sink.append(sink.start(0), "row");

      assertThatThrownBy(() -> restored.claimFrom(0)).hasMessageContaining("before a restore");
      sink.claimFrom(0);
    }
  }

  /** A name that collides with another topic's stands for brokers that make no topic for now. */
  @Test
  void aSinkWaitsForATopicOfClaimsThatCannotBeMade() throws Exception {
    try (OpenSink sink = OpenSink.begin(topic, "")) {
      deleteTopic(topic + "._claims");
      createTopic(topic + "__claims", 1, Map.of());
      assertWaitsForItsClaim(sink);

      deleteTopic(topic + "__claims");
      sink.claimFrom(0);
    }
  }

  @Test
  void orThatItsLoginMayNotWrite() throws Exception {
    String claims = topic + "._claims";
    var onlyRead =
        new AclBinding(
            new ResourcePattern(ResourceType.TOPIC, claims, PatternType.LITERAL),
            new AccessControlEntry("User:*", "*", AclOperation.READ, AclPermissionType.ALLOW));
    try (OpenSink sink = OpenSink.begin(topic, "")) {
      SharedBroker.ADMIN.createAcls(List.of(onlyRead)).all().get();
      while (SharedBroker.TOPICS.lacking(claims, Set.of(AclOperation.WRITE)).isEmpty()) {
        Thread.sleep(10);
      }
      assertWaitsForItsClaim(sink);

      SharedBroker.ADMIN.deleteAcls(List.of(onlyRead.toFilter())).all().get();
      sink.claimFrom(0);
    }
  }

  /** A new submit is refused meanwhile. */
  private void assertWaitsForItsClaim(OpenSink sink) throws Exception {
    assertThatThrownBy(() -> sink.logs().claimFrom(0).join())
        .cause()
        .hasMessageContaining(topic + "._claims")
        .isInstanceOfSatisfying(
            LogException.class, e -> assertThat(e.kind()).isEqualTo(LogException.Kind.REFUSED));
    OpenSink.assertFailsWith("._claims", () -> provider.pin(address(topic, ""), OpenSink.JOB));
  }

  /** An earlier release could write without a claim, and a row does not name its job. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSinkOfAnEarlierReleaseThatHasRecordsOpensOnlyOnceRepeatsAreAccepted(boolean is721f7938)
      throws Exception {
    try (OpenSink sink = OpenSink.begin(topic, "")) {
      String old = is721f7938 ? as721f7938(sink.pinned()) : asEarlierRelease(sink.pinned());
      assertThat(OpenSink.patiently(provider.open(old, OpenSink.JOB)::begin)).isNotNull();
      sink.append(sink.start(0), "row");

      assertThatThrownBy(provider.open(old, OpenSink.JOB)::begin)
          .hasMessageContaining("before a restore")
          .isInstanceOfSatisfying(
              LogException.class, e -> assertThat(e.remedy()).contains("accept_repeats=1"));
      String accepted = provider.repin(old, address(topic, "accept_repeats=1"), OpenSink.JOB);
      assertThat(provider.open(accepted, OpenSink.JOB).begin().firstBatch()).isZero();
    }
  }

  @Test
  void anExportThatDoesNotSayWhatWasWrittenGoesOnInItsSinkOnlyIfThatIsAccepted() throws Exception {
    try (OpenSink sink = OpenSink.begin(topic, "")) {
      sink.list(sink.start(sink.listLog()), 0);
      for (String facts : List.of("", provider.facts(sink.pinned(), OpenSink.JOB))) {
        assertThatIllegalArgumentException()
            .isThrownBy(() -> provider.pinFrom(address(topic, ""), facts, OpenSink.JOB))
            .withMessageContainingAll("what the job wrote to topic '" + topic, UNCHECKED);
        for (String allowed : List.of(address(topic, UNCHECKED), address(newName(), ""))) {
          assertThat(provider.pinFrom(allowed, facts, OpenSink.JOB)).isNotEmpty();
        }
      }
    }
  }

  @Test
  void orThoughOthersHaveListedMuchSince() throws Exception {
    assertOpensInVain(buriedOpening());
  }

  @Test
  void alsoIfAnEarlierReleaseHasTakenTheSubmit() throws Exception {
    assertOpensInVain(asEarlierRelease(buriedOpening()));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void thatReadingGoesOnWhereItsLastTryStoppedAndNoLookRepeatsIt(boolean hasOpened)
      throws Exception {
    String pinned = hasOpened ? buriedOpening() : provider.pin(address(topic, ""), OpenSink.JOB);
    listForOthers();
    PinnedSink old = PinnedSink.read(asEarlierRelease(pinned));
    var oneFetchATry = new EarlierMarkers(old, OpenSink.JOB, Duration.ZERO);
    LogSink sink = new KafkaSink(old, OpenSink.JOB, oneFetchATry);
    OpenSink.assertFailsWith("more offsets are read once", sink::begin);

    List<Tip> tips = OpenSink.patiently(sink::begin).tips();

    assertThat(tips.get(tips.size() - 1).offset()).isEqualTo(hasOpened ? 0 : 10_001);
  }

  private static String asEarlierRelease(String pinned) {
    return as721f7938(pinned).replaceFirst(",\"markers_end\":\\d+", "");
  }

  private static String as721f7938(String pinned) {
    return pinned.replace("\"version\":4", "\"version\":3").replace(",\"claimed\":true", "");
  }

  @Test
  void aNewSinkOnALongTopicReadsNoFurtherBackThanItsLast10000Markers() throws Exception {
    String pinned = provider.pin(address(topic, ""), OpenSink.JOB);
    listForOthers();
    try (OpenSink sink = OpenSink.begin(topic, "")) {
      assertThat(sink.opening().tips().get(sink.listLog()).offset()).isOne();
    }

    LogSink late = provider.open(pinned, OpenSink.JOB);
    LogSink.Opening opening = OpenSink.patiently(late::begin);
    try (var sink = new OpenSink("", "", opening, PatientLogs.of(late.open(opening.plan())))) {
      assertThat(sink.list(sink.start(sink.listLog()), 0).entries())
          .as("the markers of a job that was submitted before those")
          .isOne();
    }
  }

  /** Returns the job's pinned sink. */
  private String buriedOpening() throws Exception {
    try (OpenSink sink = OpenSink.begin(topic, "")) {
      sink.list(sink.start(sink.listLog()), 0);
      listForOthers();
      return sink.pinned();
    }
  }

  private void listForOthers() {
    OpenSink.listForOthers(topic, 10_001);
  }

  private void assertOpensInVain(String pinned) throws Exception {
    LogSink restored = provider.open(pinned, OpenSink.JOB);
    LogSink.Opening opening = OpenSink.patiently(restored::begin);
    try (var sink = new OpenSink("", "", opening, PatientLogs.of(restored.open(opening.plan())))) {
      Throwable refusal =
          catchThrowable(
              () -> {
                List.of(0, sink.listLog()).forEach(sink::start);
                sink.claimFrom(0);
              });
      assertThat(String.valueOf(refusal))
          .as("a look after a forgotten opening")
          .contains("before a restore");
    }
  }

  @Test
  void ofJobsThatClaimOneBatchAtOnceExactlyOneWinsAndWinsAgain() throws Exception {
    try (OpenSink one = OpenSink.begin(topic, "");
        OpenSink two = OpenSink.begin(topic, "")) {
      CompletableFuture<Void> first = one.logs().claimFrom(5);
      CompletableFuture<Void> second = two.logs().claimFrom(5);
      boolean firstWins = first.handle((won, failure) -> failure == null).get();

      assertThatThrownBy((firstWins ? second : first)::join)
          .cause()
          .hasMessageContaining("another job, 'job'")
          .isInstanceOfSatisfying(
              LogException.class, e -> assertThat(e.kind()).isEqualTo(LogException.Kind.LOST));
      (firstWins ? first : second).get();
      (firstWins ? one : two).logs().claimFrom(5).get();
      (firstWins ? two : one).logs().claimFrom(9).get();
      assertThat(consume(topic + "._claims").get(0).value())
          .asString()
          .matches("\\{\"version\":1,\"job\":\"job\",\"producer_id\":\\d+}");
    }
  }

  @Test
  void aRivalThatHasClaimedNothingIsFoundAlthoughThisJobWroteLast() throws Exception {
    try (OpenSink ours = OpenSink.begin(topic, "");
        OpenSink rival = OpenSink.begin(topic, "")) {
      Tip start = ours.start(ours.listLog());
      rival.list(rival.start(rival.listLog()), 0);

      assertThatThrownBy(() -> ours.list(start, 0)).hasMessageContaining("another job");
      assertThatThrownBy(() -> ours.start(ours.listLog())).hasMessageContaining("another job");
    }
  }

  /** Another job from the same export may have filled a sink that the export does not name. */
  @Test
  void aListingThatTheLoginMayNotSeeDoesNotCountAsAbsent() throws Exception {
    LogSink next = provider.open(besideAHiddenListing(), OpenSink.JOB);
    assertThat(catchThrowable(next::filled)).as("for a job that runs").isNull();

    assertThat(
            catchThrowable(() -> provider.pinFrom(address(topic + ".words", ""), "", OpenSink.JOB)))
        .as("the refusal of a hidden listing")
        .hasMessageContainingAll(topic + "._batches", "ACL");
  }

  /** Pins one topic of a filled sink as a sink of its own. */
  private String besideAHiddenListing() throws Exception {
    LogSink old = provider.open(provider.pin(address(topic, ""), UPGRADED), UPGRADED);
    LogSink.Opening opening = OpenSink.patiently(old::begin);
    try (var sink = new OpenSink("", "", opening, PatientLogs.of(old.open(opening.plan())))) {
      sink.list(sink.start(sink.listLog()), 3);
    }
    SharedBroker.send(topic + ".words", 0, System.currentTimeMillis(), "row");
    String pinned = provider.pin(address(topic + ".words", ""), OpenSink.JOB);
    LogSink next = provider.open(pinned, OpenSink.JOB);
    assertThat(next.filled().nextBatch()).isEqualTo(4);

    String listing = topic + "._batches";
    var denial =
        new AclBinding(
            new ResourcePattern(ResourceType.TOPIC, listing, PatternType.LITERAL),
            new AccessControlEntry("User:*", "*", AclOperation.ALL, AclPermissionType.DENY));
    SharedBroker.ADMIN.createAcls(List.of(denial)).all().get();
    while (SharedBroker.ADMIN.listTopics().names().get().contains(listing)) {
      Thread.sleep(10);
    }
    return pinned;
  }

  @Test
  void aSinkIsNotReconnectedToARegistryWithOtherIds() throws Exception {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    // Each path is a registry that has the sink's schemas under this id.
    Map.of("/first", 1, "/copy", 1, "/other", 2)
        .forEach(
            (path, id) ->
                server.createContext(
                    path,
                    exchange -> {
                      try (exchange) {
                        exchange.sendResponseHeaders(200, 0);
                        exchange.getResponseBody().write(("{\"id\":" + id + "}").getBytes(UTF_8));
                      }
                    }));
    server.start();
    try {
      String at =
          address(topic, "format=avro&registry=http://localhost:" + server.getAddress().getPort());
      String pinned = provider.pin(at + "/first", OpenSink.JOB);

      assertThat(provider.repin(pinned, at + "/copy", OpenSink.JOB)).contains("/copy");
      assertThat(catchThrowable(() -> provider.repin(pinned, at + "/other", OpenSink.JOB)))
          .as("the refusal of the other registry")
          .isInstanceOf(IllegalArgumentException.class);
      assertNoLaterJobTakes(at);
    } finally {
      server.stop(0);
    }
  }

  private void assertNoLaterJobTakes(String at) throws Exception {
    try (OpenSink sink = OpenSink.begin(at + "/first")) {
      var row = new Logs.Loose(List.of(new Logs.Entry(null, new byte[] {0, 0, 0, 0, 1, 0}, -1)));
      var append = new Logs.Append(0, sink.start(0), List.of(row), 0);
      List<Tip> tips = new ArrayList<>(sink.opening().tips());
      tips.set(0, sink.logs().append(List.of(append), System.currentTimeMillis()).get(0).get());
      var reached = new LogSink.Opening(sink.opening().plan(), 1, tips);
      String latest = provider.facts(sink.pinned(), OpenSink.JOB, reached);
      String ofC9991584 =
          latest.replaceFirst(",\"schemas\":.*", "}}").replace("\"version\":3", "\"version\":2");

      for (String facts : List.of(latest, ofC9991584)) {
        assertThat(provider.pinToTakeOver(at + "/copy", facts, reached, OpenSink.JOB)).isPresent();
        assertThat(provider.pinFrom(at + "/copy", facts, OpenSink.JOB)).contains("/copy");
        OpenSink.assertFailsWith(
            "kept the ids",
            () -> provider.pinToTakeOver(at + "/other", facts, reached, OpenSink.JOB));
        OpenSink.assertFailsWith(
            "kept the ids", () -> provider.pinFrom(at + "/other", facts, OpenSink.JOB));
      }
    }
  }
}
