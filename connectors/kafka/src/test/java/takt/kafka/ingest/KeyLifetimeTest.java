package takt.kafka.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static takt.kafka.SharedBroker.TOPICS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import takt.kafka.SharedBroker;

/** How long keys last in a real log, and what a process makes of the index that it finds. */
@Timeout(240)
class KeyLifetimeTest {
  private String topic;
  private String topicId;
  private String keys;
  private Uuid keysId;
  private Path folder;

  @BeforeEach
  void createTopics() throws Exception {
    topic = SharedBroker.createTopic(SharedBroker.newName(), 1, Map.of());
    topicId = TOPICS.describe(topic).orElseThrow().topicId().toString();
    keys = ClaimTopic.nameFor(topicId);
    keysId = ClaimTopic.createIfMissing(TOPICS, topicId);
    folder = IndexFolders.take(keys);
  }

  @Test
  void allReadersForgetAKeyOnceOneHasRunForTwelveHoursAndNoJumpOfItsClockCounts() throws Exception {
    ClaimLog log = log();
    try (KeyedAppends appends = appends(log);
        RequestAppender other = appender()) {
      appends.append(request("a"), 0);
      assertThat(other.knows("a")).isTrue();
      ClaimUpkeep upkeep = new ClaimUpkeep(log);
      Duration run = Duration.ZERO;
      while (appends.hasSeen("a")) {
        upkeep.pass(Duration.ofDays(1).toNanos());
        run = run.plus(ClaimUpkeep.LONGEST_STEP);
      }

      assertThat(run).isBetween(Duration.ofHours(12), Duration.ofHours(13));
      assertThat(other.knows("a")).isFalse();
      assertThat(log.nextTick()).isNull();
    }
    try (RequestAppender fresh = appender()) {
      assertThat(fresh.knows("a")).isFalse();
    }
    deleteEntriesBefore(1);
    try (RequestAppender fresh = appender()) {
      assertThat(fresh.append(request("b"), 0).firstOffset()).isOne();
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, -1})
  void noUnknownKeyIsTakenForTwelveHoursOnceYoungOnesArePurged(long offset) throws Exception {
    storeAndReadSecondEntry("a");
    while ("-1".equals(TOPICS.settings(keys).get("retention.bytes"))) {
      new KeyRoom(TOPICS.connection(), keys, folder).provide(0);
    }
    deleteEntriesBefore(offset);
    ClaimLog log = log();
    try (KeyedAppends restarted = appends(log)) {
      assertThatThrownBy(() -> restarted.append(request("a"), 0))
          .isInstanceOf(NotStoredException.class)
          .hasMessageContainingAll(keys, "have been deleted");
      assertThat(SharedBroker.values(topic)).containsExactly("a");

      ClaimUpkeep upkeep = new ClaimUpkeep(log);
      while (log.whyNoNewKey().isPresent()) {
        upkeep.pass(Long.MAX_VALUE);
      }
      assertThat(restarted.append(request("b"), 0).firstOffset()).isOne();
    }
  }

  /** The topic has its first settings, as if Takt were not allowed to alter it. */
  @Test
  void aPurgeIsNoticedAlsoWhereTaktMayNotAlterTheTopic() throws Exception {
    Deadline deadline = Deadline.after(KeyedCall.PATIENCE);
    writeClaim(0);
    deleteEntriesBefore(-1);
    try (ClaimLog log = log()) {
      log.awaitRead(0, deadline);
      assertThat(log.whyNoNewKey()).as("a refusal of unknown keys").isPresent();
    }
  }

  @Test
  void aLimitOfAgeThatCameAfterTaktsSettingsExplainsNoPurge() throws Exception {
    writeClaim(0);
    new KeyRoom(TOPICS.connection(), keys, folder).provide(0);
    String week = "" + Duration.ofDays(7).toMillis();
    ClaimTopic.set(TOPICS, keys, List.of(new ConfigEntry("retention.ms", week)));
    while (!week.equals(TOPICS.settings(keys).get("retention.ms"))) {
      Thread.sleep(10);
    }
    assertThat(refusesAfterAPurge()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 25})
  void aPurgeIsNoticedHoweverOldTheIndexIs(int hoursAgo) throws Exception {
    Claim claim = writeClaim(System.currentTimeMillis() - Duration.ofHours(hoursAgo).toMillis());
    try (Claims claims = new Claims(folder)) {
      claims.apply(new ClaimTopic.Read(0, claim, 0));
    }
    assertThat(refusesAfterAPurge()).isTrue();
  }

  @Test
  void aTraceThatTheLoginMayNotSeeDoesNotCountAsAbsent() throws Exception {
    String prefix = "takt-keys-" + topicId + "-";
    deny(
        PatternType.PREFIXED,
        prefix,
        SharedBroker.createTopic(prefix + Uuid.randomUuid(), 1, Map.of()));
    try (RequestAppender appender = appender()) {
      assertThatThrownBy(() -> appender.append(request("a"), 0))
          .isInstanceOf(NotStoredException.class)
          .hasMessageContainingAll("takt-keys-", "ACL");
    }
    assertThat(SharedBroker.values(topic)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesOneWhoseVeryNameIsDenied(boolean hidesTheNames) throws Exception {
    try (RequestAppender first = appender()) {
      first.append(request("a"), 0);
    }
    String names = "takt-keys-" + topicId;
    String trace = names + "-" + keysId;
    SharedBroker.deleteTopic(keys);
    deny(PatternType.LITERAL, trace, trace);
    if (hidesTheNames) {
      deny(PatternType.LITERAL, names, names);
    }
    try (RequestAppender restarted = appender()) {
      assertThatThrownBy(() -> restarted.append(request("a"), 0))
          .isInstanceOf(NotStoredException.class)
          .hasMessageContainingAll("'" + (hidesTheNames ? names : trace) + "'", "ACL");
    }
    assertThat(SharedBroker.values(topic)).containsExactly("a");
  }

  @Test
  void noInputIsTrimmedWhileItsKeysAreOutOfSight() throws Exception {
    deny(PatternType.PREFIXED, keys, keys);
    try (OpenClaims claims = new OpenClaims(TOPICS, topic, topicId)) {
      assertThatThrownBy(() -> claims.free(Map.of(new TopicPartition(topic, 0), 1L)))
          .hasMessageContainingAll(keys, "ACL");
    }
  }

  private static void deny(PatternType type, String pattern, String hidden) throws Exception {
    var denial =
        new AclBinding(
            new ResourcePattern(ResourceType.TOPIC, pattern, type),
            new AccessControlEntry("User:*", "*", AclOperation.ALL, AclPermissionType.DENY));
    SharedBroker.ADMIN.createAcls(List.of(denial)).all().get();
    while (TOPICS.exists(hidden)) {
      Thread.sleep(10);
    }
  }

  @Test
  void anIndexThatCannotBeReadCallsNoKeyUnknown() throws IOException {
    Files.createFile(folder);
    try (KeyedAppends appends = appends(log())) {
      assertThatThrownBy(() -> appends.hasRead("a")).isInstanceOf(NotStoredException.class);
    }
  }

  @Test
  void anIndexWithAShortManifestNeverHasALaterRowWithoutAnEarlierOne() throws IOException {
    byte[] earlier = {'a'};
    byte[] later = {'b'};
    for (int cut = 1; cut < 200; cut += 15) {
      Path copy = folder.resolve("cut-" + cut);
      for (byte[] row : List.of(earlier, later)) {
        try (DiskTable table = new DiskTable(copy)) {
          table.write(batch -> batch.put(row, row));
        }
      }
      try (var manifests = Files.newDirectoryStream(copy, "MANIFEST-*")) {
        for (Path file : manifests) {
          byte[] whole = Files.readAllBytes(file);
          Files.write(file, Arrays.copyOf(whole, Math.max(0, whole.length - cut)));
        }
      }
      try (DiskTable table = new DiskTable(copy)) {
        assertThat(table.get(earlier) != null || table.get(later) == null).as("%s", copy).isTrue();
      } catch (IOException noticed) {
        assertThat(copy).doesNotExist();
      }
    }
    IndexFolders.giveBack(folder);
  }

  /** The index has a key that the log lacks, which shows whether it was read anew. */
  @Test
  void anIndexThatEndsWithAnEntryOfTheLogIsUsedAgain() throws IOException {
    ClaimTopic.Read last = storeAndReadSecondEntry("a");
    fillIndex(last);
    try (KeyedAppends restarted = appends(log())) {
      assertThat(restarted.knows("only in the index")).isTrue();
    }
  }

  @Test
  void anIndexOfAnotherLogIsMadeAnew() throws IOException {
    ClaimTopic.Read last = storeAndReadSecondEntry("a");
    fillIndex(new ClaimTopic.Read(last.offset(), last.entry(), last.timeMs() + 1));
    assertReadAnew();
  }

  @Test
  void aDamagedIndexIsMadeAnew() throws IOException {
    fillIndex(storeAndReadSecondEntry("a"));
    new DiskTable(folder).close(); // This moves the rows into sorted files.
    try (var files = Files.newDirectoryStream(folder, "*.sst")) {
      for (Path file : files) {
        byte[] bytes = Files.readAllBytes(file);
        bytes[20] ^= 1;
        Files.write(file, bytes);
      }
    }
    assertReadAnew();
  }

  @Test
  void theTopicGrowsAheadOfItsKeysAndNewOnesAreRefusedAtItsLimit() throws IOException {
    long rememberedBytes = 30_000_000_000L;
    KeyRoom room = new KeyRoom(TOPICS.connection(), keys, folder);
    room.provide(rememberedBytes);
    long keptBytes;
    do {
      keptBytes = Long.parseLong(TOPICS.settings(keys).get("retention.bytes"));
    } while (keptBytes < 0);
    IndexFolders.giveBack(folder);

    assertThat(keptBytes).isGreaterThan(rememberedBytes + KeyRoom.STEP_BYTES);
    assertThat(room.lack(rememberedBytes)).isEmpty();
    assertThat(room.lack(keptBytes).orElseThrow()).contains(keys, "raise its retention.bytes");
  }

  private Claim writeClaim(long timeMs) throws IOException {
    var part = new Claim.Part(KeyedCall.nameOf("a"), 0, 1);
    Claim claim = Claim.of(new Piece(0, 1, 4, 0, 0), timeMs, List.of(part));
    try (ClaimTopic entries = new ClaimTopic(TOPICS.connection(), topicId)) {
      entries.write(List.of(claim), Deadline.after(KeyedCall.PATIENCE));
    }
    return claim;
  }

  private boolean refusesAfterAPurge() throws Exception {
    deleteEntriesBefore(-1);
    try (ClaimLog log = log()) {
      log.awaitRead(0, Deadline.after(KeyedCall.PATIENCE));
      return log.whyNoNewKey().isPresent();
    }
  }

  /** The offset -1 stands for the end. */
  private void deleteEntriesBefore(long offset) throws Exception {
    var spent = Map.of(new TopicPartition(keys, 0), RecordsToDelete.beforeOffset(offset));
    SharedBroker.ADMIN.deleteRecords(spent).all().get();
  }

  private void assertReadAnew() throws IOException {
    try (KeyedAppends restarted = appends(log())) {
      assertThat(restarted.knows("only in the index")).isFalse();
      assertThat(restarted.append(request("a"), 0).firstOffset()).isZero();
    }
  }

  private ClaimTopic.Read storeAndReadSecondEntry(String key) throws IOException {
    try (RequestAppender first = appender();
        ClaimTopic entries = new ClaimTopic(TOPICS.connection(), topicId)) {
      first.append(request(key), 0);
      List<ClaimTopic.Read> read;
      do {
        read = entries.read(1, Deadline.after(KeyedCall.PATIENCE));
      } while (read.isEmpty());
      return read.get(0);
    }
  }

  private void fillIndex(ClaimTopic.Read last) throws IOException {
    var part = new Claim.Part(KeyedCall.nameOf("only in the index"), 0, 1);
    try (Claims claims = new Claims(folder)) {
      claims.apply(new ClaimTopic.Read(0, Claim.of(new Piece(0, 1, 4, 0, 0), 0, List.of(part)), 0));
      claims.apply(last);
    }
  }

  private ClaimLog log() {
    return new ClaimLog(TOPICS.connection(), topicId, keysId, folder);
  }

  private KeyedAppends appends(ClaimLog log) {
    return new KeyedAppends(log, new PieceSender(TOPICS.connection(), topic, topicId), 1_000);
  }

  private RequestAppender appender() {
    return new RequestAppender(TOPICS.connection(), topic, topicId);
  }

  private static KeyedRequest request(String key) {
    return new KeyedRequest(key, List.of(key.getBytes(UTF_8)));
  }
}
