package takt.broker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.metadata.ConfigRecord;
import org.apache.kafka.common.metadata.TopicRecord;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.metadata.MetadataRecordSerde;
import org.apache.kafka.server.common.ApiMessageAndVersion;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import takt.broker.Gaps.Gap;

/**
 * Damages logs of Kafka's own batches, without Kafka running. {@code -Dfuzz.rounds=N} runs longer,
 * and {@code -Dfuzz.seed=N} differently.
 */
@Timeout(600)
class DamageTest {
  private static final int ROUNDS = Integer.getInteger("fuzz.rounds", 100);
  private static final String LOG = "input-0";
  private static final int BATCHES = 12;
  private static final int EPOCH = 5;
  private static final int FIRST_EPOCH_AT = 12;

  private final SplittableRandom random = new SplittableRandom(Long.getLong("fuzz.seed", 1));
  @TempDir Path root;

  @Test
  void aStartLeavesOnlyBytesThatWereWritten() throws IOException {
    LogFolder folder = broker("a", BATCHES, "");
    Path segment = segments(folder).get(0);
    byte[] whole = Files.readAllBytes(segment);
    for (int round = 0; round < ROUNDS; round++) {
      byte[] damaged = damage(whole);
      if (ByteBuffer.wrap(damaged).getInt(FIRST_EPOCH_AT) < EPOCH) {
        continue; // That misleads nobody, and is not worth the whole log. The patrol mends it.
      }
      Files.write(segment, damaged);
      new Scrub(folder.root()).cutAtDamage(LOG);

      byte[] left = Files.readAllBytes(segment);
      int batchBytes = whole.length / BATCHES;
      assertThat(left).isEqualTo(Arrays.copyOf(whole, left.length));
      assertThat(left.length).isGreaterThan(Arrays.mismatch(whole, damaged) - 2 * batchBytes);
      assertThat(LogEnd.of(segment.getParent()).offset()).isEqualTo(left.length / batchBytes * 2L);
    }
  }

  @Test
  void anOldSegmentIsMendedFromACopyThatIsCutIntoOtherFiles() throws IOException {
    LogFolder folder = broker("a", 5, "");
    Patrol patrol = new Patrol(folder, mender(broker("b", 3, "")));
    byte[] whole = bytes(folder);
    for (int round = 0; round < ROUNDS; round++) {
      Path segment = segments(folder).get(random.nextInt(2));
      Files.write(segment, damage(Files.readAllBytes(segment)));
      patrol.round();

      assertThat(bytes(folder)).isEqualTo(whole);
    }
  }

  @Test
  void aLogThatIsTakenFromADamagedCopyIsMendedFromOurOwn() throws IOException {
    LogFolder ours = broker("a", 5, "");
    LogFolder theirs = broker("b", 3, "");
    byte[] whole = bytes(theirs);
    Files.delete(segments(ours).get(2));
    Path old = segments(theirs).get(1);
    Files.write(old, damage(Files.readAllBytes(old)));

    var options =
        new BrokerOptions(root, 0, BrokerProcesses.onFreePorts(1), Optional.empty(), false);
    CatchUpServer server = new CatchUpServer(options, theirs);
    try (server) {
      Peer peer = new Peer(options.ensemble(), 0, Optional.empty());
      mender(peer, ours).mendLog(LOG, peer.fetch(LOG, ours), 2 * BATCHES);
      ours.replace(LOG);
      assertThat(bytes(ours)).isEqualTo(whole);

      Files.delete(segments(theirs).get(0));
      Path later = segments(ours).get(2);
      Files.write(later, damage(Files.readAllBytes(later)));
      new Patrol(ours, mender(peer)).round();
      assertThat(bytes(ours)).isEqualTo(whole);
    }
  }

  @Test
  void aCopyWithOtherRecordsMendsNothing() throws IOException {
    LogFolder folder = broker("a", 5, "");
    Path segment = segments(folder).get(0);
    byte[] damaged = Files.readAllBytes(segment);
    damaged[70] ^= 1;
    Files.write(segment, damaged);
    LogFolder namesake = broker("c", 5, "");
    Files.writeString(namesake.part(LOG, "partition.metadata"), "another id");
    Mender mender = mender(broker("b", 5, "diverged"), namesake);

    assertThatThrownBy(() -> mender.mendLog(LOG, segment.getParent(), 2 * BATCHES))
        .hasMessageContaining("input-0/00000000000000000000.log is damaged after offset 0");
    assertThat(segment).hasBinaryContent(damaged);
  }

  @Test
  void aMissingOrShortenedSegmentIsRefilledFromACopyThatIsWhole() throws IOException {
    LogFolder folder = broker("a", 2, "");
    LogFolder holed = broker("b", 1, "");
    Files.delete(segments(holed).get(5));
    var refill = new Refill(List.of(holed, broker("c", 5, "")), root.resolve("patch"));
    byte[] whole = bytes(folder);
    List<Path> segments = segments(folder);
    Files.delete(segments.get(0));
    Files.write(segments.get(1), batch(4, ""));
    Files.delete(segments.get(2));
    Files.delete(segments.get(4));
    Path log = folder.root().resolve(LOG);

    assertThat(Gaps.in(log))
        .containsExactly(new Gap(0, 4, true), new Gap(6, 12, false), new Gap(16, 20, false));
    assertThat(refill.fill(LOG, log, Gaps.in(log))).isEmpty();
    assertThat(bytes(folder)).isEqualTo(whole);
    assertThat(Gaps.in(log)).isEmpty();
  }

  @Test
  void aCopyFromAnotherEpochRefillsNothing() throws IOException {
    LogFolder folder = broker("a", 5, "");
    Files.delete(segments(folder).get(1));
    Files.writeString(folder.part(LOG, "leader-epoch-checkpoint"), "0\n2\n5 0\n6 14\n");
    var refill = new Refill(List.of(broker("b", 5, "")), root.resolve("patch"));
    Path log = folder.root().resolve(LOG);

    assertThat(refill.fill(LOG, log, Gaps.in(log))).containsExactly(new Gap(10, 20, false));
  }

  @Test
  void aGapIsALossOnlyInATopicThatIsKnownNotToBeCompacted() throws IOException {
    LogFolder folder = broker("a", 5, "");
    Files.delete(segments(folder).get(1));
    Path log = folder.root().resolve(LOG);
    assertThat(folder.losses(LOG, log)).isEmpty();

    addMetadata(folder, new TopicRecord().setName("input"));
    assertThat(folder.losses(LOG, log)).hasSize(1);

    addMetadata(
        folder,
        new ConfigRecord().setResourceName("input").setName("cleanup.policy").setValue("compact"));
    assertThat(folder.losses(LOG, log)).isEmpty();
  }

  private static void addMetadata(LogFolder folder, ApiMessage message) throws IOException {
    var record = new ApiMessageAndVersion(message, (short) 0);
    var cache = new ObjectSerializationCache();
    var value = ByteBuffer.allocate(MetadataRecordSerde.INSTANCE.recordSize(record, cache));
    MetadataRecordSerde.INSTANCE.write(record, cache, new ByteBufferAccessor(value));
    var batch = MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(value.array()));
    Path log = Files.createDirectories(folder.root().resolve(LogFolder.METADATA_LOG));
    Files.write(log.resolve("0.log"), Utils.toArray(batch.buffer()), CREATE, APPEND);
  }

  private Mender mender(Mender.Donor... donors) {
    return new Mender(List.of(donors), root.resolve("patch"));
  }

  /** Flips a bit, most often in a batch's head, or zeroes a stretch. */
  private byte[] damage(byte[] whole) {
    byte[] bytes = whole.clone();
    int at = random.nextInt(bytes.length);
    if (random.nextBoolean()) {
      at = at - at % batch(0, "").length + random.nextInt(27);
    }
    bytes[at] ^= (byte) (1 << random.nextInt(8));
    if (random.nextInt(4) == 0) {
      Arrays.fill(bytes, at + 1, Math.min(bytes.length, at + 1 + random.nextInt(200)), (byte) 0);
    }
    return bytes;
  }

  private LogFolder broker(String name, int batchesAFile, String text) throws IOException {
    LogFolder folder = new LogFolder(root.resolve(name));
    Path log = Files.createDirectories(folder.root().resolve(LOG));
    Files.writeString(log.resolve("partition.metadata"), "an id");
    Files.writeString(log.resolve("leader-epoch-checkpoint"), "0\n1\n" + EPOCH + " 0\n");
    for (int index = 0; index < BATCHES; index++) {
      Path file = log.resolve("%020d.log".formatted(2 * (index - index % batchesAFile)));
      Files.write(file, batch(2L * index, text), CREATE, APPEND);
    }
    return folder;
  }

  private static byte[] batch(long offset, String text) {
    var record = new SimpleRecord(0, "%10s%2d".formatted(text, offset).getBytes(UTF_8));
    return Utils.toArray(
        MemoryRecords.withRecords(offset, Compression.NONE, EPOCH, record, record).buffer());
  }

  private static List<Path> segments(LogFolder folder) throws IOException {
    return Segment.list(folder.root().resolve(LOG));
  }

  private static byte[] bytes(LogFolder folder) throws IOException {
    var all = new ByteArrayOutputStream();
    for (Path segment : segments(folder)) {
      Files.copy(segment, all);
    }
    return all.toByteArray();
  }
}
