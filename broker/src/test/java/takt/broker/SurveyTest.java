package takt.broker;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.metadata.ConfigRecord;
import org.apache.kafka.common.metadata.PartitionRecord;
import org.apache.kafka.common.metadata.TopicRecord;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.metadata.MetadataRecordSerde;
import org.apache.kafka.server.common.ApiMessageAndVersion;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a start makes of files that are missing or damaged, without Kafka running. */
class SurveyTest {
  private static final String LOG = "input-0";
  private static final Uuid ID = new Uuid(7, 7);
  private static final String EPOCHS = "0\n2\n5 0\n7 14\n";

  @TempDir Path root;
  private Ensemble ensemble;
  private LogFolder folder;
  private Path log;
  private Path metadata;

  /** Three segments of five batches, and a metadata log that knows their topic. */
  @BeforeEach
  void fill() throws IOException {
    ensemble = BrokerProcesses.onFreePorts(4);
    folder = new LogFolder(root.resolve("0"));
    metadata = Files.createDirectories(folder.root().resolve(LogFolder.METADATA_LOG));
    addMetadata(0, new TopicRecord().setName("input").setTopicId(ID));
    log = fill(folder);
    survey();
  }

  @Test
  void aTopicsIdIsRestored() throws IOException {
    requireRestored(log.resolve(LogFolder.TOPIC_ID));
  }

  @Test
  void aFoldersIdentityIsRestored() throws IOException {
    requireRestored(folder.root().resolve("meta.properties"));
  }

  @Test
  void theEpochsAreDerivedAnew() throws IOException {
    for (String damaged :
        List.of(
            "",
            "0\n2\n5 0\n",
            "0\n2\n5 0\n7 10\n",
            "0\n2\n5 0\n6 14\n",
            "0\n2\n4 0\n7 14\n",
            "0\n2\n5 0\n7 94\n")) {
      Files.writeString(log.resolve("leader-epoch-checkpoint"), damaged);
      survey();
      assertThat(log.resolve("leader-epoch-checkpoint")).hasContent(EPOCHS);
      assertThat(LogEnd.of(log)).isEqualTo(new LogEnd(7, 30));
    }
  }

  @Test
  void anotherBrokersFolderIsRefused() throws IOException {
    assertThatThrownBy(() -> survey(ensemble, 1)).hasMessageContaining("belongs to broker 0");
    assertThatThrownBy(() -> survey(BrokerProcesses.onFreePorts(3), 0))
        .hasMessageContaining("belongs to the Kafka cluster " + ensemble.clusterId());
  }

  @Test
  void aLogOfAnUnknownTopicCountsAsEmptyAndIsKept() throws IOException {
    Files.writeString(log.resolve(LogFolder.TOPIC_ID), "version: 0\ntopic_id: " + new Uuid(8, 8));
    survey();

    assertThat(folder.partitions()).isEmpty();
    assertThat(root.resolve("0/doubted")).isDirectoryRecursivelyContaining("glob:**0.log");
  }

  @Test
  void aCompactedLogThatLostASegmentCountsAsEmpty() throws IOException {
    addMetadata(
        1,
        new ConfigRecord().setResourceName("input").setName("cleanup.policy").setValue("compact"));
    Path middle = Segment.list(log).get(1);
    Path deleted = Files.move(middle, Segment.beside(middle, ".log.deleted"));
    survey();
    assertThat(folder.partitions()).containsExactly(LOG);

    Files.delete(deleted);
    survey();
    assertThat(folder.partitions()).isEmpty();
  }

  @Test
  void metadataWithAHoleCountsAsEmptyButTheVoteStays() throws IOException {
    addMetadata(2, new TopicRecord().setName("later"));
    folder.enterElection(9, Set.of(0, 1, 2));
    survey();

    assertThat(LogEnd.of(metadata)).isEqualTo(LogEnd.NONE);
    assertThat(folder.electionEpoch()).isEqualTo(9);
    assertThat(folder.partitions()).containsExactly(LOG);

    Files.writeString(metadata.resolve("quorum-state"), "{\"lea");
    survey();
    assertThat(folder.electionEpoch()).isZero();
  }

  @Test
  void aLogStartsNoLaterThanItsEpochs() throws IOException {
    Path starts = folder.root().resolve("log-start-offset-checkpoint");
    Files.writeString(log.resolve("leader-epoch-checkpoint"), "0\n2\n5 3\n7 14\n");
    Files.writeString(starts, "0\n3\ninput 0 23\ninp");
    Checkpoints.rewrite(folder);

    assertThat(starts).hasContent("0\n1\ninput 0 3\n");
  }

  @Test
  void indexesAreKeptOnlyIfTheirSealFits() throws IOException {
    List<Path> segments = Segment.list(log);
    Path clean = Files.createFile(folder.root().resolve(LogFolder.CLEAN_SHUTDOWN));
    Path producers = Files.createFile(Segment.beside(segments.get(2), ".snapshot"));
    new Seals(folder).round();
    List<Path> checked = new ArrayList<>();
    Seals.Check check = (name, segment, end) -> checked.add(segment);
    new Seals(folder).dropUnsealed(check);
    assertThat(clean).exists();

    Files.write(Segment.beside(segments.get(1), Indexes.OFFSETS), new byte[8]);
    Files.delete(producers);
    new Seals(folder).dropUnsealed(check);
    assertThat(checked).containsExactly(segments.get(1));
    assertThat(Segment.beside(segments.get(0), Indexes.OFFSETS)).exists();
    assertThat(Segment.beside(segments.get(1), Indexes.OFFSETS)).doesNotExist();
    assertThat(clean).doesNotExist();
  }

  @Test
  void sealsKeepTheirFormAndCountOnlyInAKnownVersion() throws IOException {
    Path file = folder.root().resolveSibling("seals");
    Path oldest = Segment.list(log).get(0);
    new Seals(folder).round();
    String text = Files.readString(file);
    assertThat(text).startsWith("version 1\ninput-0/00000000000000000000.log 475 3307548932\n");
    assertThat(new Seals(folder).vouchFor(oldest)).isTrue();

    Files.writeString(file, text.replace("version 1", "version 2"));
    assertThat(new Seals(folder).vouchFor(oldest)).isFalse();
  }

  @Test
  void aSegmentIsSealedOnlyWithItsAborts() throws IOException {
    Path segment = log.resolve("%020d.log".formatted(30));
    var record = new SimpleRecord(0, new byte[10]);
    var abort = new EndTransactionMarker(ControlRecordType.ABORT, 0);
    append(
        segment,
        MemoryRecords.withTransactionalRecords(30, Compression.NONE, 9, (short) 0, 0, 7, record));
    append(segment, MemoryRecords.withEndTransactionMarker(31, 0, 7, 9, (short) 0, abort));
    assertThat(IndexCheck.passes(segment)).isFalse();

    var entry = ByteBuffer.allocate(34).putShort((short) 0).putLong(9).putLong(30).putLong(31);
    Files.write(Segment.beside(segment, Indexes.ABORTS), entry.putLong(32).array());
    assertThat(IndexCheck.passes(segment)).isTrue();

    Files.write(Segment.beside(segment, Indexes.ABORTS), entry.putLong(10, 31).array());
    assertThat(IndexCheck.passes(segment)).isFalse();
  }

  @Test
  void anOldSegmentThatEndsWithinABatchIsCompleted() throws IOException {
    LogFolder other = new LogFolder(root.resolve("1"));
    fill(other);
    Path oldest = Segment.list(log).get(0);
    byte[] whole = Files.readAllBytes(oldest);
    Files.write(oldest, Arrays.copyOf(whole, whole.length / 2));
    new Mender(List.of(other), root.resolve("patch")).mendLog(LOG, log, 30);

    assertThat(oldest).hasBinaryContent(whole);
  }

  @Test
  void aLogThatIsOursIsTakenThoughThreeOthersHoldIt() throws Exception {
    addMetadata(
        1, new PartitionRecord().setPartitionId(0).setTopicId(ID).setReplicas(List.of(0, 1, 2)));
    BrokerProcesses.delete(log);
    List<CatchUpServer> others = new ArrayList<>();
    try {
      for (int index = 1; index < 4; index++) {
        LogFolder other = new LogFolder(root.resolve("" + index));
        fill(other);
        others.add(new CatchUpServer(options(ensemble, index), other));
      }
      Path scratch = root.resolve("patch");
      Mender mender = new Mender(List.of(), scratch);
      Refill refill = new Refill(List.of(), scratch);
      new CatchUp(options(ensemble, 0), folder, mender, refill, new Seals(folder)).await();
    } finally {
      for (CatchUpServer other : others) {
        other.close();
      }
    }
    assertThat(LogEnd.of(log).offset()).isEqualTo(30);
  }

  private void requireRestored(Path file) throws IOException {
    byte[] whole = Files.readAllBytes(file);
    Files.delete(file);
    survey();
    assertThat(file).hasBinaryContent(whole);
    for (int at = 0; at < whole.length; at += 3) {
      byte[] damaged = Arrays.copyOf(whole, at % 4 == 0 ? at : whole.length);
      if (at < damaged.length) {
        damaged[at] ^= (byte) (1 << at % 8);
      }
      Files.write(file, damaged);
      survey();
      assertThat(file).as(new String(damaged, ISO_8859_1)).hasBinaryContent(whole);
    }
    assertThat(LogEnd.of(log).offset()).isEqualTo(30);
  }

  private void survey() throws IOException {
    survey(ensemble, 0);
  }

  private void survey(Ensemble of, int index) throws IOException {
    new Survey(options(of, index), folder, new Seals(folder)).run();
  }

  private BrokerOptions options(Ensemble of, int index) {
    return new BrokerOptions(root, index, of, Optional.empty(), false);
  }

  private static Path fill(LogFolder folder) throws IOException {
    Path log = Files.createDirectories(folder.root().resolve(LOG));
    Files.writeString(log.resolve(LogFolder.TOPIC_ID), "version: 0\ntopic_id: " + ID);
    Files.writeString(log.resolve("leader-epoch-checkpoint"), EPOCHS);
    var record = new SimpleRecord(0, new byte[10]);
    for (int offset = 0; offset < 30; offset += 2) {
      Path segment = log.resolve("%020d.log".formatted(offset - offset % 10));
      append(
          segment,
          MemoryRecords.withRecords(offset, Compression.NONE, offset < 14 ? 5 : 7, record, record));
      Files.write(Segment.beside(segment, Indexes.OFFSETS), new byte[0]);
    }
    return log;
  }

  private void addMetadata(long offset, ApiMessage message) throws IOException {
    var record = new ApiMessageAndVersion(message, (short) 0);
    var cache = new ObjectSerializationCache();
    var value = ByteBuffer.allocate(MetadataRecordSerde.INSTANCE.recordSize(record, cache));
    MetadataRecordSerde.INSTANCE.write(record, cache, new ByteBufferAccessor(value));
    append(
        metadata.resolve("%020d.log".formatted(offset)),
        MemoryRecords.withRecords(offset, Compression.NONE, 1, new SimpleRecord(value.array())));
  }

  private static void append(Path segment, MemoryRecords batch) throws IOException {
    Files.write(segment, Utils.toArray(batch.buffer()), CREATE, APPEND);
  }
}
