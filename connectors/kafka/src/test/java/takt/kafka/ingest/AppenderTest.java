package takt.kafka.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;
import static takt.kafka.SharedBroker.TOPICS;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.NetworkException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import takt.api.connector.Position;
import takt.api.connector.Source;
import takt.api.connector.SourceContext;
import takt.kafka.SharedBroker;
import takt.kafka.source.KafkaSourceProvider;

/** Each appender stands for one coordinator. A request of 100 records has more than six pieces. */
class AppenderTest {
  private static final int MAX_BATCH_BYTES = 600;

  record Word(String text) {}

  private interface Step {
    OptionalLong send(PieceSender sender, Piece piece, List<byte[]> records, Deadline deadline)
        throws IOException;
  }

  private final List<PieceSender> senders = new ArrayList<>();
  private String topic;
  private String topicId;

  @BeforeEach
  void createTopic() throws Exception {
    topic =
        SharedBroker.createTopic(
            SharedBroker.newName(), 2, Map.of("max.message.bytes", "" + MAX_BATCH_BYTES));
    topicId = TOPICS.describe(topic).orElseThrow().topicId().toString();
  }

  @Test
  void aRepeatGetsTheFirstAnswerFromAnyAppenderAndStoresNothing() throws IOException {
    try (RequestAppender first = appender();
        RequestAppender second = appender()) {
      assertThat(second.knows("a")).isFalse();
      assertThat(first.append(new KeyedRequest("a", records("a", 100)), 1))
          .isEqualTo(new AppendedRecords(100, 1, 0, 99));
      assertThat(first.append(records("plain", 2), 1))
          .isEqualTo(new AppendedRecords(2, 1, 100, 101));
      assertThat(second.knows("a")).isTrue();
      assertThat(first.append(new KeyedRequest("a", records("a", 100)), 0))
          .isEqualTo(new AppendedRecords(100, 1, 0, 99));
      assertThat(second.append(new KeyedRequest("a", records("a", 100)), 0))
          .isEqualTo(new AppendedRecords(100, 1, 0, 99));
      assertThatThrownBy(() -> second.append(new KeyedRequest("a", records("a", 101)), 1))
          .isInstanceOf(KeyReusedException.class);
    }
    assertThat(SharedBroker.values(topic)).hasSize(102).startsWith(texts("a", 100));
  }

  @ParameterizedTest
  @CsvSource({"0, false", "0, true", "7, false", "7, true"})
  void aRequestThatBrokeOffIsFinishedByItsRepeat(int broken, boolean arrived) throws IOException {
    AtomicInteger sent = new AtomicInteger();
    Step dying =
        (sender, piece, records, deadline) -> {
          if (sent.getAndIncrement() != broken) {
            return sender.send(piece, records, deadline);
          }
          if (arrived) {
            sender.send(piece, records, deadline);
          }
          throw new IOException("no answer");
        };
    try (KeyedAppends old = appends(dying);
        RequestAppender next = appender()) {
      assertThatThrownBy(() -> old.append(new KeyedRequest("a", records("a", 100)), 0))
          .hasMessage("no answer");
      old.append(new KeyedRequest("b", records("b", 100)), 0);
      assertThat(next.append(new KeyedRequest("a", records("a", 100)), 1).partition()).isZero();
    }
    assertThat(SharedBroker.values(topic))
        .hasSize(200)
        .containsSubsequence(texts("a", 100))
        .containsSubsequence(texts("b", 100));
  }

  @Test
  void aRepeatIsKnownByItsContentThoughItsRecordsHaveChanged() throws IOException {
    List<byte[]> body = records("body", 1);
    try (RequestAppender appender = appender()) {
      appender.append(new KeyedRequest("now", 2, () -> records("a", 2), body, Stream::empty), 0);
      appender.append(new KeyedRequest("former", records("b", 2)), 0);

      assertThat(
              appender.append(
                  new KeyedRequest("now", 2, () -> records("wider", 2), body, Stream::empty), 0))
          .isEqualTo(new AppendedRecords(2, 0, 0, 1));
      var ofAnEarlierRelease =
          new KeyedRequest(
              "former",
              3,
              () -> records("wider", 3),
              body,
              () -> Stream.of(records("c", 2), records("b", 2)));
      assertThat(appender.append(ofAnEarlierRelease, 0)).isEqualTo(new AppendedRecords(2, 0, 2, 3));
      assertThatThrownBy(() -> appender.append(new KeyedRequest("now", records("a", 2)), 0))
          .isInstanceOf(KeyReusedException.class);
    }
    assertThat(SharedBroker.values(topic)).hasSize(4);
  }

  @Test
  @Timeout(120)
  void noBrokerDeletesKeysByItsClockAlone() throws Exception {
    try (RequestAppender appender = appender()) {
      appender.append(new KeyedRequest("a", records("a", 1)), 0);
    }
    // The broker hears of a setting a moment after the controller has taken it.
    Map<String, String> settings;
    do {
      settings = SharedBroker.TOPICS.settings(ClaimTopic.nameFor(topicId));
    } while ("-1".equals(settings.get("retention.bytes")));
    assertThat(settings)
        .containsEntry("retention.ms", "-1")
        .containsEntry("retention.bytes", "512000000");
  }

  /** The topic of keys is as an earlier release made it, and the writers' clocks are 13 h apart. */
  @ParameterizedTest
  @ValueSource(longs = {-13, 13})
  void aKeyOutlastsAWriterWithAWrongClock(long hoursOff) throws Exception {
    SharedBroker.createTopic(ClaimTopic.nameFor(topicId), 1, Map.of());
    try (RequestAppender next = appender();
        var other = SharedBroker.producer(Map.of())) {
      next.append(new KeyedRequest("a", records("a", 1)), 0);
      long wrongMs = System.currentTimeMillis() + Duration.ofHours(hoursOff).toMillis();
      Claim wrong =
          Claim.of(
              new Piece(0, 1, 4, 0, 0), wrongMs, List.of(new Claim.Part(new UUID(1, 2), 3, 1)));
      other.send(new ProducerRecord<>(ClaimTopic.nameFor(topicId), 0, null, wrong.encode())).get();
      next.append(new KeyedRequest("b", records("b", 1)), 0);
      next.append(new KeyedRequest("a", records("a", 1)), 0);
      try (ClaimTopic log = new ClaimTopic(TOPICS.connection(), topicId)) {
        assertThat(log.read(0, Deadline.after(Duration.ofSeconds(30))))
            .hasSizeGreaterThan(2)
            .allSatisfy(
                read ->
                    assertThat(read.timeMs())
                        .isCloseTo(
                            System.currentTimeMillis(), within(Duration.ofHours(1).toMillis())));
      }
    }
    assertThat(SharedBroker.values(topic)).hasSize(2);
  }

  @Test
  void nothingIsStoredInATopicThatWasMadeAnew() throws Exception {
    try (RequestAppender appender = appender()) {
      appender.append(new KeyedRequest("a", records("a", 1)), 0);
      SharedBroker.ADMIN.deleteTopics(List.of(topic)).all().get();
      SharedBroker.createTopic(topic, 2, Map.of());

      assertThatThrownBy(() -> appender.append(records("b", 1), 0))
          .hasMessageContaining("made anew");
      assertThatThrownBy(() -> appender.append(new KeyedRequest("c", records("c", 1)), 0))
          .hasMessageContaining("made anew");
    }
    assertThat(SharedBroker.values(topic)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Timeout(240)
  void onceTheKeysAreDeletedNoAppenderTakesOneUntilTheLossIsAccepted(boolean madeAnew)
      throws Exception {
    KeyedRequest earlier = new KeyedRequest("a", records("a", 1));
    KeyedRequest later = new KeyedRequest("b", records("b", 1));
    String keys = ClaimTopic.nameFor(topicId);
    try (RequestAppender running = appender();
        RequestAppender restarted = appender()) {
      running.append(earlier, 0);
      String trace = "takt-keys-" + topicId + "-" + TOPICS.describe(keys).orElseThrow().topicId();
      SharedBroker.deleteTopic(keys);
      if (madeAnew) {
        SharedBroker.createTopic(keys, 1, Map.of());
      }
      while (!running.doubtsKeys()) {
        Thread.sleep(10);
      }
      for (RequestAppender each : List.of(running, restarted)) {
        assertThatThrownBy(() -> each.append(earlier, 0))
            .isInstanceOf(NotStoredException.class)
            .hasMessageContainingAll(keys, "delete the topic '" + trace + "'");
      }

      SharedBroker.deleteTopic(trace);
      assertThat(running.append(later, 0)).isEqualTo(restarted.append(later, 0));
    }
    assertThat(SharedBroker.values(topic)).containsExactly("a, record 0", "b, record 0");
  }

  @Test
  void deletingTheKeysAndTheirTraceForgetsOnlyTheKeysUntilThen() throws Exception {
    KeyedRequest request = new KeyedRequest("a", records("a", 1));
    String keys = ClaimTopic.nameFor(topicId);
    try (RequestAppender first = appender()) {
      first.append(request, 0);
    }
    String trace = "takt-keys-" + topicId + "-" + TOPICS.describe(keys).orElseThrow().topicId();
    SharedBroker.deleteTopic(keys);
    SharedBroker.deleteTopic(trace);
    try (RequestAppender restarted = appender();
        RequestAppender other = appender()) {
      assertThat(restarted.append(request, 0)).isEqualTo(other.append(request, 0));
    }

    assertThat(SharedBroker.values(topic)).containsExactly("a, record 0", "a, record 0");
  }

  @AfterEach
  void closeSenders() {
    senders.forEach(PieceSender::close);
  }

  /** A broker that has forgotten the producer would take the piece again. */
  @Test
  void aPieceWhoseAnswerWasLostIsFoundInTheLogAndNotSentAgain() throws IOException {
    Step unanswered =
        (sender, piece, records, deadline) -> {
          sender.send(piece, records, deadline);
          try (RequestAppender other = appender()) {
            other.append(records("later" + piece.producerId(), 50), 0);
          }
          throw TOPICS.connection().failure("append", new NetworkException("no answer"));
        };
    Step dying =
        (sender, piece, records, deadline) -> {
          sender.send(piece, records, deadline);
          throw new IOException("no answer");
        };
    try (KeyedAppends old = appends(dying);
        KeyedAppends next = appends(unanswered)) {
      assertThatThrownBy(() -> old.append(new KeyedRequest("a", records("a", 3)), 0))
          .hasMessageContaining("answer");
      assertThat(next.append(new KeyedRequest("a", records("a", 3)), 0))
          .isEqualTo(new AppendedRecords(3, 0, 0, 2));
    }
    PlainAppends plain = new PlainAppends(sender(unanswered), 200);
    assertThat(plain.append(records("b", 3), 0)).isEqualTo(new AppendedRecords(3, 0, 3, 5));
    assertThat(SharedBroker.values(topic)).hasSize(56).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @CsvSource({"0", "1"})
  void aRefusalEndsARequestWithoutAKeyOnlyWhileNothingIsStored(int refused) throws IOException {
    AtomicInteger sent = new AtomicInteger();
    Step full =
        (sender, piece, records, deadline) -> {
          if (sent.getAndIncrement() == refused) {
            throw new NotStoredException("no room: the disk is nearly full");
          }
          return sender.send(piece, records, deadline);
        };
    PlainAppends plain = new PlainAppends(sender(full), 200);
    if (refused == 0) {
      assertThatThrownBy(() -> plain.append(records("a", 30), 0))
          .isInstanceOf(NotStoredException.class)
          .hasMessageContaining("no room");
    }
    assertThat(plain.append(records("a", 30), 0)).isEqualTo(new AppendedRecords(30, 0, 0, 29));
    assertThat(SharedBroker.values(topic)).containsExactly(texts("a", 30));
  }

  @Test
  void aPieceThatArrivesLongAfterItsRepeatIsNotStoredAgain() throws IOException {
    try (RequestAppender next = appender()) {
      Step frozen =
          (sender, piece, records, deadline) -> {
            next.append(new KeyedRequest("a", records("a", 3)), 1);
            next.append(new KeyedRequest("b", records("b", 100)), 0);
            return sender.send(piece, records, deadline);
          };
      try (KeyedAppends old = appends(frozen)) {
        assertThat(old.append(new KeyedRequest("a", records("a", 3)), 0))
            .isEqualTo(new AppendedRecords(3, 0, 0, 2));
      }
    }
    assertThat(SharedBroker.values(topic)).hasSize(103).doesNotHaveDuplicates();
  }

  @Test
  void racingRepeatsAllGetOneAnswerAndBrokersGetFewProducersToRemember() throws Exception {
    ExecutorService threads = Executors.newFixedThreadPool(4);
    try (RequestAppender first = appender();
        RequestAppender second = appender()) {
      for (int i = 0; i < 10; i++) {
        String key = "race" + i;
        List<Callable<AppendedRecords>> tries = new ArrayList<>();
        for (RequestAppender each : List.of(first, second, first, second)) {
          tries.add(() -> each.append(new KeyedRequest(key, records(key, 30)), 0));
        }
        for (Future<AppendedRecords> answer : threads.invokeAll(tries)) {
          assertThat(answer.get()).isEqualTo(new AppendedRecords(30, 0, 30L * i, 30L * i + 29));
        }
      }
      for (int i = 0; i < 50; i++) {
        first.append(new KeyedRequest("calm" + i, records("calm" + i, 1)), 1);
      }
    } finally {
      threads.shutdown();
    }
    assertThat(SharedBroker.values(topic)).hasSize(350).doesNotHaveDuplicates();
    var partition = new TopicPartition(topic, 1);
    var producers = SharedBroker.ADMIN.describeProducers(List.of(partition));
    assertThat(producers.partitionResult(partition).get().activeProducers()).hasSizeLessThan(4);
  }

  /**
   * The writer of a claim for three requests freezes before its append. Meanwhile some of them are
   * repeated elsewhere, so that their piece is as long as, or shorter than, the one that it sends.
   */
  @ParameterizedTest
  @CsvSource({"'', b", "'', ac", "'', abc", "a, c", "ab, c"})
  void requestsThatShareAClaimAreEachStoredOnce(String earlier, String repeated) throws Exception {
    Map<String, AppendedRecords> answers = new ConcurrentHashMap<>();
    try (RequestAppender next = appender()) {
      AtomicInteger sent = new AtomicInteger();
      Step frozen =
          (sender, piece, records, deadline) -> {
            if (sent.getAndIncrement() == 0) {
              appendEach(next, repeated, answers);
            }
            return sender.send(piece, records, deadline);
          };
      next.prepare();
      appendEach(next, earlier, answers);
      List<KeyedCall> calls = claimTogether(frozen, "a", "b", "c");
      appendEach(next, "abc", answers);
      calls.stream()
          .filter(call -> call.answer.isDone())
          .forEach(
              call -> assertThat(call.answer.join()).isEqualTo(answers.get(call.request.key())));
    }
    List<String> stored = SharedBroker.values(topic);
    assertThat(stored).hasSize(3);
    answers.forEach((key, at) -> assertThat(stored.get((int) at.firstOffset())).startsWith(key));
  }

  /** The broker takes the second piece for a repeat of the first, and acknowledges it. */
  @Test
  void twoRepeatsThatRaceForOneClaimAreNotTakenForEachOther() throws Exception {
    Map<String, AppendedRecords> answers = new ConcurrentHashMap<>();
    try (RequestAppender other = appender()) {
      other.prepare();
      var unused =
          claimTogether(
              (sender, piece, records, deadline) -> {
                throw new IOException("no answer");
              },
              "a",
              "b");
      Step overtaken =
          (sender, piece, records, deadline) -> {
            appendEach(other, "b", answers);
            return sender.send(piece, records, deadline);
          };
      try (KeyedAppends slow = appends(overtaken)) {
        assertThat(slow.append(new KeyedRequest("a", records("a", 1)), 0).firstOffset()).isOne();
      }
    }
    assertThat(SharedBroker.values(topic)).containsExactly("b, record 0", "a, record 0");
  }

  @Test
  void thousandsOfKeysThatTwoAppendersGetAtOnceAreStoredOnceInFewAppends() throws Exception {
    int keys = 5_000;
    try (RequestAppender first = appender();
        RequestAppender second = appender()) {
      first.prepare();
      second.prepare();
      List<CompletableFuture<AppendedRecords>> ones = new ArrayList<>();
      List<CompletableFuture<AppendedRecords>> others = new ArrayList<>();
      for (int i = 0; i < keys; i++) {
        ones.add(first.submit(new KeyedRequest("" + i, records("" + i, 1)), 0));
        others.add(second.submit(new KeyedRequest("" + (i ^ 21), records("" + (i ^ 21), 1)), 0));
      }
      Stream.concat(ones.stream(), others.stream()).forEach(CompletableFuture::join);
      List<String> stored = SharedBroker.values(topic);
      assertThat(stored).doesNotHaveDuplicates();
      for (int i = 0; i < keys; i++) {
        assertThat(stored.get((int) ones.get(i).join().firstOffset())).startsWith(i + ",");
        assertThat(stored.get((int) others.get(i).join().firstOffset())).startsWith((i ^ 21) + ",");
      }
    }
    assertThat(TOPICS.offsets(ClaimTopic.nameFor(topicId), 1, OffsetSpec.latest()).get(0).offset())
        .isLessThan(keys);
  }

  /** Each letter is a request. An answer must equal any that it has had. */
  private static void appendEach(
      RequestAppender appender, String keys, Map<String, AppendedRecords> answers) {
    Map<String, CompletableFuture<AppendedRecords>> calls = new TreeMap<>();
    for (String key : keys.chars().mapToObj(Character::toString).toList()) {
      calls.put(key, appender.submit(new KeyedRequest(key, records(key, 1)), 0));
    }
    calls.forEach(
        (key, call) ->
            assertThat(call.join()).isEqualTo(answers.computeIfAbsent(key, first -> call.join())));
  }

  private List<KeyedCall> claimTogether(Step step, String... keys) throws IOException {
    List<KeyedCall> calls =
        Stream.of(keys)
            .map(key -> new KeyedCall(new KeyedRequest(key, records(key, 1)), 0, false))
            .toList();
    try (ClaimLog log = claimLog()) {
      new ClaimedPieces(log, sender(step))
          .begin(0, calls.stream().map(call -> new ClaimedPieces.Load(call, call.rest())).toList());
    }
    return calls;
  }

  @Test
  void aRepeatIsKnownAfterItsRecordsAreTrimmed() throws Exception {
    AtomicInteger sent = new AtomicInteger();
    Step counting =
        (sender, piece, records, deadline) -> {
          sent.incrementAndGet();
          return sender.send(piece, records, deadline);
        };
    try (KeyedAppends appends = appends(counting)) {
      AppendedRecords first = appends.append(new KeyedRequest("a", records("a", 2)), 0);
      trimAsAJob();

      assertThat(appends.append(new KeyedRequest("a", records("a", 2)), 0)).isEqualTo(first);
      assertThat(sent).as("the pieces that were sent").hasValue(1);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soIsOneThatBrokeOffBeforeAJobTrimmedItsPartition(boolean arrived) throws Exception {
    breakOff(arrived);
    trimAsAJob();
    AtomicInteger sent = new AtomicInteger();
    Step counting =
        (sender, piece, records, deadline) -> {
          sent.incrementAndGet();
          return sender.send(piece, records, deadline);
        };
    try (KeyedAppends next = appends(counting)) {
      assertThat(next.append(new KeyedRequest("a", records("a", 2)), 0).firstOffset())
          .isEqualTo(arrived ? 0 : 1);
      assertThat(sent).as("the pieces that were sent").hasValue(arrived ? 0 : 1);
    }
  }

  @Test
  void ifOthersHaveTrimmedItTheRepeatIsRefusedByName() throws Exception {
    breakOff(true);
    var all = Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(3));
    SharedBroker.ADMIN.deleteRecords(all).all().get();
    try (RequestAppender next = appender()) {
      assertThatThrownBy(() -> next.append(new KeyedRequest("a", records("a", 2)), 0))
          .hasMessageContaining("offsets 0 to 2 of partition 0");
    }
  }

  @Test
  void requestsAreStoredAfterTheTopicsLimitIsLowered() throws Exception {
    List<byte[]> dense =
        records("a", 30).stream()
            .map(each -> UUID.nameUUIDFromBytes(each).toString().getBytes(UTF_8))
            .toList();
    try (RequestAppender keyed = appender();
        RequestAppender plain = appender();
        RequestAppender next = appender()) {
      keyed.append(new KeyedRequest("early", records("a", 1)), 1);
      plain.append(records("b", 1), 1);
      setLimit(250);

      var whole = new AppendedRecords(30, 0, 0, 29);
      assertThat(keyed.append(new KeyedRequest("a", dense), 0)).isEqualTo(whole);
      assertThat(next.append(new KeyedRequest("a", dense), 0)).isEqualTo(whole);
      assertThat(plain.append(dense, 0)).isEqualTo(new AppendedRecords(30, 0, 30, 59));
    }
    String[] texts = dense.stream().map(each -> new String(each, UTF_8)).toArray(String[]::new);
    assertThat(SharedBroker.values(topic)).hasSize(62).containsSequence(texts);
  }

  @Test
  void aRaisedLimitIsSeenBeforeARecordIsRefused() throws Exception {
    try (RequestAppender appender = appender()) {
      assertThat(appender.maxRecordBytes(1_000)).isLessThan(1_000);
      setLimit(2_000);
      assertThat(appender.maxRecordBytes(1_000)).isGreaterThan(1_000);
    }
  }

  @Test
  void aWholePieceIsNotStoredAfterItsFirstPart() throws IOException {
    try (PieceSender sender = new PieceSender(TOPICS.connection(), topic, topicId)) {
      Piece whole = new ProducerIds().newPiece(0, 4, 0);
      Deadline deadline = Deadline.after(Duration.ofSeconds(30));
      sender.store(whole.first(2), records("a", 2), deadline);

      assertThat(sender.store(whole, records("a", 4), deadline)).isEqualTo(new Piece.Stored(0, 2));
    }
    assertThat(SharedBroker.values(topic)).hasSize(2);
  }

  /** A reader that took the withdrawn claim for the name's holder has filled its slot. */
  @Test
  void aRequestAfterAWithdrawnClaimIsStoredInASlotOfItsOwn() throws IOException {
    Deadline deadline = Deadline.after(Duration.ofSeconds(60));
    PieceSender sender = sender(PieceSender::send);
    try (RequestAppender other = appender();
        ClaimLog log = claimLog();
        ClaimTopic entries = new ClaimTopic(TOPICS.connection(), topicId)) {
      other.append(new KeyedRequest("a", records("a", 1)), 0);
      ClaimedPieces pieces = new ClaimedPieces(log, sender);
      assertThat(begin(pieces, "a").answer).isNotDone();
      log.flushSoon();
      List<Piece> claimed =
          entries.read(0, deadline).stream()
              .filter(read -> read.entry() instanceof Claim)
              .map(read -> ((Claim) read.entry()).piece())
              .toList();
      sender.store(claimed.get(1), records("filler", 1), deadline);

      assertThat(begin(pieces, "b").answer).isCompletedWithValue(new AppendedRecords(1, 0, 2, 2));
    }
    assertThat(SharedBroker.values(topic)).endsWith("b, record 0");
  }

  @Test
  void anOffsetBelowAPiecesFloorIsNotBelieved() throws IOException {
    Deadline deadline = Deadline.after(Duration.ofSeconds(60));
    PieceSender sender = sender(PieceSender::send);
    Piece piece = new ProducerIds().newPiece(0, 1, 0);
    sender.store(piece, records("a", 1), deadline);

    assertThatThrownBy(() -> sender.store(piece.notBefore(1), records("b", 1), deadline))
        .isExactlyInstanceOf(IOException.class)
        .hasMessageContaining("had reached offset 1, yet acknowledges the records at 0");
  }

  private static KeyedCall begin(ClaimedPieces pieces, String key) {
    KeyedCall call = new KeyedCall(new KeyedRequest(key, records(key, 1)), 0, false);
    pieces.begin(0, List.of(new ClaimedPieces.Load(call, call.rest())));
    return call;
  }

  /** A request gets no answer, and another record follows it. */
  private void breakOff(boolean arrived) throws Exception {
    Step dying =
        (sender, piece, records, deadline) -> {
          if (arrived) {
            sender.send(piece, records, deadline);
          }
          throw new IOException("no answer");
        };
    try (KeyedAppends old = appends(dying)) {
      assertThatThrownBy(() -> old.append(new KeyedRequest("a", records("a", 2)), 0))
          .hasMessage("no answer");
    }
    SharedBroker.send(topic, 0, System.currentTimeMillis(), "later");
  }

  /** One that keeps no input has read all of partition 0. */
  private void trimAsAJob() throws IOException {
    var job = new SourceContext(topic, topic.hashCode() & 0xffffff, 100, Word.class, Set.of());
    var provider = new KafkaSourceProvider();
    long end = TOPICS.offsets(topic, 1, OffsetSpec.latest()).get(0).offset();
    String pinned = provider.pin(SharedBroker.address(topic, "keep_hours=0&cuts=none"), job);
    try (Source source = provider.open(pinned, job)) {
      source.released(List.of(new Position(0, end, 0)));
    }
    assertThat(TOPICS.offsets(topic, 1, OffsetSpec.earliest()).get(0).offset()).isEqualTo(end);
  }

  private void setLimit(int bytes) throws Exception {
    var limit = new ConfigEntry("max.message.bytes", "" + bytes);
    var change = new AlterConfigOp(limit, AlterConfigOp.OpType.SET);
    var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    SharedBroker.ADMIN.incrementalAlterConfigs(Map.of(resource, List.of(change))).all().get();
    while (TOPICS.maxBatchBytes(topic) != bytes) {
      Thread.sleep(10);
    }
  }

  private RequestAppender appender() {
    return new RequestAppender(TOPICS.connection(), topic, topicId);
  }

  private KeyedAppends appends(Step step) throws IOException {
    return new KeyedAppends(claimLog(), sender(step), 200);
  }

  private ClaimLog claimLog() throws IOException {
    return new ClaimLog(TOPICS.connection(), topicId, ClaimTopic.createIfMissing(TOPICS, topicId));
  }

  private PieceSender sender(Step step) {
    PieceSender real = new PieceSender(TOPICS.connection(), topic, topicId);
    PieceSender stepping =
        new PieceSender(TOPICS.connection(), topic, topicId) {
          @Override
          OptionalLong sendOnce(Piece piece, List<byte[]> records, Deadline deadline)
              throws IOException {
            return step.send(real, piece, records, deadline);
          }
        };
    senders.addAll(List.of(real, stepping));
    return stepping;
  }

  private static String[] texts(String request, int count) {
    return IntStream.range(0, count)
        .mapToObj(i -> request + ", record " + i)
        .toArray(String[]::new);
  }

  private static List<byte[]> records(String request, int count) {
    return List.of(texts(request, count)).stream().map(text -> text.getBytes(UTF_8)).toList();
  }
}
