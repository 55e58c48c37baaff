package takt.broker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static takt.broker.Folders.LOG;
import static takt.broker.Folders.bytes;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import takt.broker.BestCopy.Claim;
import takt.broker.Rebuild.Source;
import takt.broker.Seals.Seal;

/**
 * Damages copies of one log. {@code -Dfuzz.rounds=N} runs longer, {@code -Dfuzz.seed=N} otherwise.
 */
class RebuildTest {
  private static final int ROUNDS = Integer.getInteger("fuzz.rounds", 100);
  private static final String EPOCHS = "555555555555";
  private static final int BATCH_BYTES = Folders.batch(0, 0).sizeInBytes();

  private final SplittableRandom random = new SplittableRandom(Long.getLong("fuzz.seed", 1));
  private boolean thinned;
  @TempDir Path root;

  @Test
  void anyDamageIsMendedFromACopyThatIsCutIntoOtherFiles() throws IOException {
    byte[] whole = bytes(log("b", 3, EPOCHS));
    for (int round = 0; round < ROUNDS; round++) {
      Path log = log("a", 5, EPOCHS);
      List<Path> files = SmallFiles.list(log, ".*\\.log|leader.*");
      harm(files.get(random.nextInt(files.size())));
      rebuild("a", "b");

      assertThat(bytes(log)).as("round %d", round).isEqualTo(whole);
      assertThat(folder("a").survey(LOG, false).isWhole()).isTrue();
    }
  }

  @Test
  void copiesThatAreAllDamagedMakeAWholeOne() throws IOException {
    byte[] whole = bytes(log("a", 5, "111122223333"));
    flip(log("a", 5, "111122223333"), 0, BATCH_BYTES + 70);
    Files.delete(KafkaSegment.list(log("b", 3, "111122223333")).get(2));
    flip(log("c", 4, "111122223"), 0, 3 * BATCH_BYTES + 70);
    Files.delete(KafkaSegment.list(folder("a").path(LOG)).get(2));
    rebuild("b", "a", "c");
    rebuild("a", "b", "c");

    assertThat(bytes(folder("a").path(LOG))).isEqualTo(whole);
  }

  @Test
  void nothingIsDeletedWhileNoDonorHasWhatIsDamaged() throws IOException {
    Path log = log("a", 3, "111133333333");
    flip(log, 1, 2 * BATCH_BYTES + 70);
    byte[] damaged = bytes(log);
    log("b", 3, "11112222");

    note("b", 16, 2, 8, 2);
    note("a", 24, 3, 24, 3);
    // The dead branch of "b" is no witness, since "a" has seen its own records acknowledged.
    assertThat(choice("a", "b").loss()).contains("lacks the offsets 10 to 11");
    assertThat(bytes(log)).isEqualTo(damaged);

    rebuildDespiteLoss("a", "b");
    assertThat(bytes(log)).hasSize(11 * BATCH_BYTES);
    assertThat(folder("a").survey(LOG, false).isWhole()).isTrue();
    assertThat(root.resolve("a/doubted")).isDirectoryRecursivelyContaining("glob:**06.log");
  }

  @Test
  void aDeadBranchGoesWithItsProducers() throws IOException {
    Path log = log("a", 2, "111122");
    Path early = Files.createFile(log.resolve("%020d.snapshot".formatted(8)));
    Path dead = Files.createFile(log.resolve("%020d.snapshot".formatted(10)));
    log("b", 5, "11111");
    note("b", 10, 1, 0, 3);
    rebuild("a", "b");

    assertThat(bytes(log)).isEqualTo(bytes(folder("b").path(LOG)));
    assertThat(early).exists();
    assertThat(dead).doesNotExist();
  }

  @Test
  void whatOthersHaveTrimmedIsNotBroughtBack() throws IOException {
    Path trimmed = log("b", 3, EPOCHS);
    Files.delete(KafkaSegment.list(trimmed).get(0));
    Epochs.write(trimmed, 9, List.of(new Span(0, 24, 5)));
    Files.writeString(trimmed.resolveSibling("log-start-offset-checkpoint"), "0\n1\ninput 0 9\n");
    Path log = log("a", 3, "55");
    rebuild("a", "b");

    assertThat(KafkaSegment.baseOffset(KafkaSegment.list(log).get(0))).isEqualTo(8);
    assertThat(new Epochs(log).start()).isEqualTo(9);
  }

  @Test
  void aCompactedLogMayHaveGapsButItsSealsMissASegment() throws IOException {
    thinned = true;
    byte[] whole = bytes(log("b", 3, EPOCHS));
    Path log = log("a", 3, EPOCHS);
    folder("a").survey(LOG, true).prepare(PartitionStates.idFile(Folders.TOPIC), 0);
    Path middle = KafkaSegment.list(log).get(1);
    Path dropped = Files.move(middle, KafkaSegment.beside(middle, ".log.deleted"));
    assertThat(folder("a").survey(LOG, true).isWhole()).isTrue();

    Files.delete(dropped);
    rebuild("a", "b");
    assertThat(bytes(log)).isEqualTo(whole);
  }

  @Test
  void aBatchThatHasMovedIntoAGapIsTakenFromAnotherCopy() throws IOException {
    thinned = true;
    byte[] whole = bytes(compacted("b"));
    Path log = compacted("a");
    int offsetsLowByte = 7;
    GuardedLog.flip(KafkaSegment.path(log, 0), BATCH_BYTES + offsetsLowByte, 2);
    rebuild("a", "b");

    assertThat(bytes(log)).isEqualTo(whole);
    assertThat(folder("a").survey(LOG, true).isWhole()).isTrue();
    assertThat(GapList.beside(KafkaSegment.path(log, 0))).hasSize(2 * GapList.ENTRY_BYTES);
  }

  @Test
  void oneThatMovesWhileItIsCopiedFailsTheRebuild() throws IOException {
    thinned = true;
    byte[] whole = bytes(compacted("b"));
    LogFolder ours = folder("a");
    LogFolder theirs = folder("b");
    Files.createDirectories(ours.path(LOG));
    Path copied = KafkaSegment.path(ours.stage(), 0);
    Donor ontoABadDisk =
        new Donor() {
          @Override
          public MetadataCopy metadata() throws IOException {
            return theirs.metadata();
          }

          @Override
          public Copy copy(String log, boolean isThinned) throws IOException {
            return theirs.copy(log, isThinned);
          }

          @Override
          public long read(String log, long from, long to, OutputStream into) throws IOException {
            long reached = theirs.read(log, from, to, into);
            into.flush();
            if (from == 0) {
              int offsetsLowByte = 7;
              GuardedLog.flip(copied, BATCH_BYTES + offsetsLowByte, 2);
            }
            return reached;
          }
        };
    var sources = List.of(sources("a").get(0), new Source(ontoABadDisk, theirs.copy(LOG, true)));
    var rebuild = new Rebuild(ours, LOG, ours.survey(LOG, true), sources, choice("b").best());

    assertThatIOException()
        .isThrownBy(() -> rebuild.run(PartitionStates.idFile(Folders.TOPIC)))
        .withMessageContaining("has changed on this disk");
    rebuild("a", "b");
    assertThat(bytes(ours.path(LOG))).isEqualTo(whole);
  }

  /** A log that has been through a start, and whose second batch lies between two gaps. */
  private Path compacted(String broker) throws IOException {
    Path log = log(broker, 6, EPOCHS);
    Path first = KafkaSegment.path(log, 0);
    Files.delete(first);
    for (int offset : new int[] {0, 6, 10}) {
      Folders.append(first, Folders.batch(offset, 5));
    }
    folder(broker).survey(LOG, true).prepare(PartitionStates.idFile(Folders.TOPIC), 0);
    return log;
  }

  @Test
  void aCompactionThatACrashCutShortIsFinishedFirst() throws IOException {
    Path log = log("a", 3, EPOCHS);
    Path first = KafkaSegment.list(log).get(0);
    Folders.append(KafkaSegment.beside(first, ".log.swap"), Folders.batch(8, 5));
    Files.move(first, KafkaSegment.beside(first, ".log.deleted"));
    folder("a").takeOver();

    assertThat(bytes(log)).hasSize(7 * BATCH_BYTES);
    assertThat(folder("a").survey(LOG, true).isWhole()).isTrue();
  }

  @Test
  void aSwapThatACrashCutShortIsFinished() throws IOException {
    Path log = log("a", 3, EPOCHS);
    byte[] whole = bytes(log);
    Files.move(log, Files.createDirectory(root.resolve("a/ready")).resolve(LOG));
    folder("a").takeOver();

    assertThat(bytes(log)).isEqualTo(whole);
  }

  @Test
  void indexesAreKeptOnlyIfTheirSealFits() throws IOException {
    Path log = log("a", 4, EPOCHS);
    List<Path> segments = KafkaSegment.list(log);
    var seals = new TreeMap<Long, Seal>();
    for (int index = 0; index < 2; index++) {
      long indexes = Indexes.checksum(segments.get(index));
      var span = new Span(8L * index, 8L * index + 8, 5);
      seals.put(span.from(), new Seal(4L * BATCH_BYTES, span.to(), indexes, List.of(span)));
    }
    new Seals(seals).write(log);
    Files.write(KafkaSegment.beside(segments.get(1), Indexes.OFFSETS), new byte[8]);
    folder("a").survey(LOG, false).prepare("", 0);

    assertThat(SmallFiles.list(log, ".*index"))
        .containsExactly(KafkaSegment.beside(segments.get(0), Indexes.OFFSETS));
  }

  @Test
  void sealsKeepTheirFormAndDoNotSurviveDamage() throws IOException {
    var seals = new Seals(new TreeMap<>(Map.of(1L, new Seal(2, 3, 4, List.of(new Span(1, 3, 5))))));
    seals.write(root);
    Path file = root.resolve(Seals.FILE);
    assertThat(HexFormat.of().formatHex(Files.readAllBytes(file)))
        .isEqualTo(
            "02"
                + "00000001"
                + "0000000000000001"
                + "0000000000000002"
                + "0000000000000003"
                + "0000000000000004"
                + "00000001"
                + "0000000000000001"
                + "0000000000000003"
                + "00000005"
                + "dae2bc9e");
    assertThat(Seals.read(root)).isEqualTo(seals);

    byte[] bytes = Files.readAllBytes(file);
    bytes[20] ^= 1;
    Files.write(file, bytes);
    assertThat(Seals.read(root).bySegment()).isEmpty();
  }

  @Test
  void indexesPassOnlyWithTheirAborts() throws IOException {
    Path segment = KafkaSegment.path(root, 30);
    var record = new SimpleRecord(0, new byte[10]);
    var abort = new EndTransactionMarker(ControlRecordType.ABORT, 0);
    Folders.append(
        segment,
        MemoryRecords.withTransactionalRecords(30, Compression.NONE, 9, (short) 0, 0, 7, record));
    Folders.append(segment, MemoryRecords.withEndTransactionMarker(31, 0, 7, 9, (short) 0, abort));
    assertThat(IndexCheck.passes(segment)).isFalse();

    var entry = ByteBuffer.allocate(34).putShort((short) 0).putLong(9).putLong(30).putLong(31);
    Files.write(KafkaSegment.beside(segment, Indexes.ABORTS), entry.putLong(32).array());
    assertThat(IndexCheck.passes(segment)).isTrue();

    Files.write(KafkaSegment.beside(segment, Indexes.ABORTS), entry.putLong(10, 31).array());
    assertThat(IndexCheck.passes(segment)).isFalse();
  }

  /** Makes the first broker's copy equal to the best, which must need no operator. */
  private void rebuild(String... brokers) throws IOException {
    assertThat(choice(brokers).loss()).isEmpty();
    rebuildDespiteLoss(brokers);
  }

  private void rebuildDespiteLoss(String... brokers) throws IOException {
    LogFolder ours = folder(brokers[0]);
    var rebuild =
        new Rebuild(ours, LOG, ours.survey(LOG, thinned), sources(brokers), choice(brokers).best());
    if (rebuild.isNeeded()) {
      rebuild.run(PartitionStates.idFile(Folders.TOPIC));
    }
  }

  private BestCopy choice(String... brokers) throws IOException {
    return BestCopy.among(
        sources(brokers).stream().map(each -> new Claim(each.copy(), true)).toList(), 0);
  }

  private List<Source> sources(String... brokers) throws IOException {
    List<Source> sources = new ArrayList<>();
    for (String broker : brokers) {
      LogFolder folder = folder(broker);
      sources.add(new Source(folder, folder.copy(LOG, thinned)));
    }
    return sources;
  }

  private void note(String broker, long end, int lastEpoch, long acknowledged, int matched)
      throws IOException {
    var reach = new RecordedLogEnd(Folders.TOPIC, 0, end, lastEpoch, acknowledged, matched);
    folder(broker).ledger().reset(Map.of(LOG, reach));
  }

  /** Removes a file, cuts it, zeroes a log range, or flips a bit, most often in a batch's head. */
  private void harm(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    int at = random.nextInt(bytes.length);
    switch (random.nextInt(8)) {
      case 0 -> Files.delete(file);
      case 1 -> Files.write(file, Arrays.copyOf(bytes, at));
      case 2 -> Files.write(file, Arrays.copyOf(bytes, at - at % BATCH_BYTES));
      case 3 -> {
        Arrays.fill(bytes, at, Math.min(bytes.length, at + random.nextInt(200)), (byte) 0);
        Files.write(file, bytes);
      }
      default -> {
        int inHead = Math.min(bytes.length - 1, at - at % BATCH_BYTES + random.nextInt(27));
        bytes[random.nextInt(4) == 0 ? at : inHead] ^= (byte) (1 << random.nextInt(8));
        Files.write(file, bytes);
      }
    }
  }

  private static void flip(Path log, int segment, int at) throws IOException {
    Path file = KafkaSegment.list(log).get(segment);
    byte[] bytes = Files.readAllBytes(file);
    bytes[at] ^= 1;
    Files.write(file, bytes);
  }

  private Path log(String broker, int batchesAFile, String epochs) throws IOException {
    return Folders.log(folder(broker), batchesAFile, epochs);
  }

  private LogFolder folder(String broker) throws IOException {
    LogFolder folder = new LogFolder(Files.createDirectories(root.resolve(broker)));
    folder.ledger().load();
    if (!folder.ledger().of(LOG).isKnown()) {
      folder.ledger().reset(Map.of());
    }
    return folder;
  }
}
