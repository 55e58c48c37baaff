package takt.broker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static takt.broker.Folders.LOG;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.metadata.ConfigRecord;
import org.apache.kafka.common.metadata.PartitionChangeRecord;
import org.apache.kafka.common.metadata.PartitionRecord;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Three brokers start on copies of a compacted log, which are given as {@link Histories}. */
@Timeout(60)
class CopyComparisonTest {
  private StoppedBrokers brokers;

  @BeforeEach
  void createTopic(@TempDir Path root) throws IOException {
    found(root, List.of(0, 1, 2));
  }

  @AfterEach
  void close() throws IOException {
    brokers.close();
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a wrong value            | -    a=9   b=1  c=1    | - a=2 b=1  c=1
          a wrong key              | -    x=2   b=1  c=1    | - a=2 b=1  c=1
          a missing key            | -    -     b=1  c=1    | - a=2 b=1  c=1
          an offset within a gap   | a=2  -     b=1  c=1    | - a=2 b=1  c=1
          a missed tombstone       | a=1  -     b=1  c=1    | - -   b=1  c=1
          a missed abort           | ?a=1 -     ?b=1 COMMIT | - -   ?b=1 COMMIT
          a transaction left open  | ?a=1 -     a=2  c=1    | - -   a=2  c=1
          an image before a delete | a=1  b=1               | - b=1 -    c=1
          an image before an abort | ?a=1 b=1               | - b=1 -    ?c=1 COMMIT
          and its key committed    | ?a=1 b=1               | - b=1 -    ?a=2 COMMIT
          and its key written      | ?a=1 b=1               | - b=1 -    a=2  ?c=1 COMMIT
          an aborted tombstone     | ?a=  b=1               | - b=1 -    ?c=1 COMMIT
          an image that followed   | ?a=1 -     ?a=2 COMMIT | - -   ?a=2 COMMIT
          """)
  void aWrongCopyIsReplacedAndSpreadsNowhere(String flaw, String wrong, String right)
      throws IOException {
    for (int broker = 0; broker < 3; broker++) {
      List<String> histories = new ArrayList<>(List.of(right, right, right));
      histories.set(broker, wrong);
      byte[] sound = write(histories).get((broker + 1) % 3);
      brokers.catchUp(0, 1, 2);
      assertThat(copies()).as("%s on broker %d", flaw, broker).containsExactly(sound, sound, sound);
    }
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          compacted at other times | a=1 a=2 a=    b=1 | -   - a=    b=1 | - -   - b=1
          with aborts              | -   ?a=1 ABORT b=1 | -  - ABORT b=1 | - -   - b=1
          """)
  void noCopyIsReplacedWithoutProof(String how, String one, String two, String three)
      throws IOException {
    List<byte[]> before = write(List.of(one, two, three));
    brokers.catchUp(0, 1, 2);
    assertThat(copies()).as(how).containsExactlyElementsOf(before);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a deleted key       | a=1 b=1 c=1 d=1 e=1      | - b=1 - d=1 - - c=2       | 0:a=1 4:e=1
          a wrong value       | - a=9 b=1 c=1            | - a=2 b=1 c=1             | 1:a=9
          an open transaction | ?a=1 ?c=1 b=1            | - - b=1 - ?a=2 COMMIT     | 1:c=1
          an aborted one      | ?c=1 ABORT a=1 b=1       | - - - b=1 - d=1           | 2:a=1
          an aborted new one  | a=1 b=1                  | - b=1 - ?a=2 ABORT        | 0:a=1
          nothing             | ?a=1 b=1                 | - b=1 - ?a=2 COMMIT       | ''
          """)
  void onlyWhatTheNewCopyLacksIsKept(String what, String old, String current, String kept)
      throws IOException {
    byte[] sound = write(List.of(current, current, old)).get(0);
    brokers.catchUp(0, 1, 2);
    assertThat(copies().get(2)).isEqualTo(sound);
    assertThat(doubted(2)).as(what).isEqualTo(kept);
  }

  @Test
  void allIsKeptOfATopicThatIsNoLongerCompacted() throws IOException {
    var policy = new ConfigRecord().setResourceName("input").setName("cleanup.policy");
    brokers.commit(3, policy.setValue("delete"), 0, 1, 2);
    write(List.of("- - a=2 - c=1", "- - a=2 - c=1", "a=1 b=1"));
    brokers.catchUp(0, 1, 2);
    assertThat(doubted(2)).startsWith("0:a=1 1:b=1");
  }

  @Test
  void twoOldImagesDoNotOutvoteTheCurrentCopy() throws IOException {
    byte[] current = write(List.of("- b=1 - c=1", "a=1 b=1", "a=1 b=1")).get(0);
    brokers.catchUp(0, 1, 2);
    assertThat(copies()).containsExactly(current, current, current);
  }

  @Test
  void anImageIsComparedThoughItWasRightWhenItWasTaken() throws IOException {
    write(List.of("- a=2 b=1", "- a=2 b=1", "- a=2 b=1"));
    brokers.catchUp(0, 1, 2);
    brokers.server(0).announce(() -> true);
    brokers.server(1).announce(() -> true);
    assertThat(brokers.folder(2).path(LOG).resolve(CopyComparison.MARK)).exists();
    byte[] current = write(List.of("- - b=1 - c=1", "- - b=1 - c=1")).get(0);
    brokers.catchUp(2);
    assertThat(copies().get(2)).isEqualTo(current);
  }

  @Test
  void anImageFromWithinAnAbortedTransactionIsReplacedThoughItsKeyWasCommittedLater()
      throws IOException {
    String current = "- b=1 - ?a=2 COMMIT";
    byte[] sound = write(List.of(current, current, "?a=1 b=1")).get(0);
    Copy own = brokers.folder(2).copy(LOG, true);
    var donor = new Rebuild.Source(brokers.folder(0), brokers.folder(0).copy(LOG, true));
    assertThat(CopyComparison.findBetter(brokers.folder(2), LOG, own, own.end(), List.of(donor)))
        .isPresent();
    brokers.catchUp(0, 1, 2);
    assertThat(copies()).containsExactly(sound, sound, sound);
  }

  @Test
  void aCopyIsNotReplacedTwiceForGapsWithinItsTransactions() throws IOException {
    String slow = "?a=1 - ?b=2 COMMIT a=2 ?c=1 - ?d=2 COMMIT";
    String further = "- - ?b=2 COMMIT a=2 ?c=1 - ?d=2 COMMIT";
    byte[] taken = write(List.of(further, further, slow)).get(0);
    brokers.catchUp(0, 1, 2);
    Histories.write(brokers.folder(0).path(LOG), "- - ?b=2 COMMIT a=2 - - ?d=2 COMMIT - c=3");
    brokers.folder(0).ledger().change(LOG, old -> old.endingAt(11, Histories.EPOCH));
    Copy own = brokers.folder(2).copy(LOG, true);
    var donor = new Rebuild.Source(brokers.folder(0), brokers.folder(0).copy(LOG, true));
    assertThat(copies().get(2)).isEqualTo(taken);
    assertThat(CopyComparison.findBetter(brokers.folder(2), LOG, own, own.end(), List.of(donor)))
        .isEmpty();
  }

  @Test
  void aDonorMayGoOnAndCompactWhileItIsCompared() throws IOException {
    write(List.of("- a=2 b=1", "- a=2 b=1 - c=2"));
    Copy own = brokers.folder(0).copy(LOG, true);
    var donor = new Rebuild.Source(brokers.folder(1), brokers.folder(1).copy(LOG, true));
    Histories.write(brokers.folder(1).path(LOG), "- - b=1 - c=2 a=3");
    brokers.folder(1).distrust(LOG, Set.of());
    assertThat(CopyComparison.findBetter(brokers.folder(0), LOG, own, own.end(), List.of(donor)))
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void twoCopiesThatDifferAreNotServedUntilAnOperatorChoosesOne(int right, @TempDir Path root)
      throws IOException {
    keepTwoReplicas(root);
    List<byte[]> before = write(List.of("- a=9 b=1", "- a=2 b=1"));
    for (int broker : List.of(0, 1)) {
      assertThatThrownBy(() -> brokers.catchUp(broker))
          .hasMessageContainingAll("no third one agrees", "echo input-0 INDEX >> ");
    }
    assertThat(copies()).containsExactlyElementsOf(before);

    rule(right, 0, 1);
    brokers.catchUp(0, 1);
    assertThat(brokers.dir(0).resolve(Rulings.FILE)).doesNotExist();
    brokers.catchUp(0, 1);
    assertThat(copies()).startsWith(before.get(right), before.get(right));
  }

  @Test
  void norAreThreeThatAllDiffer() throws IOException {
    List<byte[]> before = write(List.of("- - - c=1", "a=1 - - c=1", "- b=1 - c=1"));
    for (int broker : List.of(0, 1, 2)) {
      assertThatThrownBy(() -> brokers.catchUp(broker)).hasMessageContaining("no third one agrees");
    }
    assertThat(copies()).containsExactlyElementsOf(before);

    rule(1, 0);
    brokers.catchUp(0, 1, 2);
    assertThat(copies()).containsExactly(before.get(1), before.get(1), before.get(1));
  }

  @Test
  void aDeadBranchBesideOneOtherCopyNeedsNoOperator(@TempDir Path root) throws IOException {
    keepTwoReplicas(root);
    write(List.of("- a=2 b=1 c=1", "- a=2 b=1"));
    Path log = brokers.folder(1).path(LOG);
    int later = Histories.EPOCH + 1;
    var record = new SimpleRecord(1, Utils.utf8("d"), Utils.utf8("1"));
    Folders.append(
        KafkaSegment.path(log, 3), MemoryRecords.withRecords(3, Compression.NONE, later, record));
    Epochs.write(log, 0, List.of(new Span(0, 3, Histories.EPOCH), new Span(3, 4, later)));
    var led = new RecordedLogEnd(Folders.TOPIC, 0, 4, later, 4, later);
    brokers.folder(1).ledger().change(LOG, old -> led);
    var left = new RecordedLogEnd(Folders.TOPIC, 0, 4, Histories.EPOCH, 3, Histories.EPOCH);
    brokers.folder(0).ledger().change(LOG, old -> left);
    var move = new PartitionChangeRecord().setTopicId(Folders.TOPIC).setLeader(1);
    brokers.commit(3, move.setPartitionId(0).setIsr(List.of(1)), 0, 1, 2);
    brokers.server(1).announce(() -> true);
    brokers.server(2).announce(() -> true);

    brokers.catchUp(0);
    assertThat(copies().get(0)).isEqualTo(copies().get(1));
  }

  @Test
  void anImageWithoutRoomToBeComparedIsNotServed() throws IOException {
    write(List.of("- b=1 - c=1", "- b=1 - c=1", "a=1 b=1"));
    Copy own = brokers.folder(2).copy(LOG, true);
    var donor = new Rebuild.Source(brokers.folder(0), brokers.folder(0).copy(LOG, true));
    // The fetch fails as it would on a full disk.
    Utils.delete(brokers.folder(0).path(LOG).toFile());
    assertThatThrownBy(
            () ->
                CopyComparison.findBetter(
                    brokers.folder(2), LOG, own, own.end(), List.of(donor), () -> DiskReserve.NONE))
        .hasMessageContainingAll("no room to compare input-0", "Add room");
  }

  @Test
  void norOneWhileAllLaterCopiesAreDamaged() throws IOException {
    String current = "- b=1 - c=1 d=1 e=1";
    byte[] sound = write(List.of(current, current, "a=1 b=1")).get(0);
    Files.write(KafkaSegment.path(brokers.folder(0).path(LOG), 0), new byte[] {1, 2, 3});
    Files.write(KafkaSegment.path(brokers.folder(1).path(LOG), 4), new byte[] {1, 2, 3});
    assertThatThrownBy(() -> brokers.catchUp(2)).hasMessageContaining("cannot be compared until");

    brokers.catchUp(0, 1, 2);
    assertThat(copies()).containsExactly(sound, sound, sound);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norAnImageThatIsDamagedToo(boolean othersServe) throws IOException {
    String current = "- b=1 c=1 d=1 e=1 - f=1 g=1 h=1 i=1 j=1 k=1 l=1";
    byte[] sound = write(List.of(current, current, "a=1 b=1 c=1 d=1 e=1")).get(0);
    damage(0, 8);
    damage(1, 12);
    damage(2, 4);
    brokers.server(0).announce(() -> othersServe);
    brokers.server(1).announce(() -> othersServe);
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(() -> brokers.catchUp(2)).hasMessageContaining("cannot be compared until");
    }

    brokers.server(0).announce(() -> false);
    brokers.catchUp(0, 2);
    assertThat(copies().get(2)).isEqualTo(sound);
  }

  @Test
  void norOneThatWasMendedFromAnImageAlone() throws IOException {
    String current = "- b=1 c=1 d=1 e=1 - f=1";
    write(List.of(current, current, "a=1 b=1 c=1 d=1"));
    damage(0, 0);
    damage(1, 0);
    for (int broker : List.of(0, 1, 2)) {
      assertThatThrownBy(() -> brokers.catchUp(broker))
          .hasMessageContainingAll("may have deleted or aborted", "echo input-0 INDEX >> ");
    }

    rule(0, 0);
    brokers.catchUp(0, 1, 2);
    assertThat(copies()).containsOnly(copies().get(0));
  }

  @Test
  void damageOnAllThreeNeedsNoOperatorWhereNothingWasCompacted() throws IOException {
    String current = "- a=2 b=1 c=1 d=1 e=1 f=1 g=1 h=1";
    byte[] sound = write(List.of(current, current, "- a=2 b=1 c=1 d=1")).get(0);
    damage(0, 0);
    damage(1, 8);
    damage(2, 4);
    brokers.catchUp(2, 1, 0);
    assertThat(copies()).containsExactly(sound, sound, sound);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a damaged copy | - - - b=3 d=1 - e=1 | true
          an older image | a=1 b=1             | false
          """)
  void anImageVouchesForNoOtherCopy(String what, String own, boolean isDamaged) throws IOException {
    byte[] sound = write(List.of(own, "a=1 - - b=3", "- - - b=3 d=1 - e=1")).get(2);
    if (isDamaged) {
      damage(0, 0);
    }
    brokers.catchUp(0);
    assertThat(copies().get(0)).as(what).isEqualTo(sound);
  }

  @Test
  void aBrokerThatWaitsMendsItsOtherLogsFirst() throws IOException {
    String current = "- b=1 - c=1 d=1 e=1";
    write(List.of(current, current, "a=1 b=1"));
    damage(0, 0);
    damage(1, 4);
    var second = new PartitionRecord().setPartitionId(1).setTopicId(Folders.TOPIC);
    second.setReplicas(List.of(0, 1, 2)).setIsr(List.of(0, 1)).setLeader(0).setLeaderEpoch(3);
    brokers.commit(3, second, 0, 1, 2);
    for (int broker = 0; broker < 3; broker++) {
      Histories.write(brokers.folder(broker).path("input-1"), "a=1 b=1");
      var reach = new RecordedLogEnd(Folders.TOPIC, 0, 2, Histories.EPOCH, 2, Histories.EPOCH);
      brokers.folder(broker).ledger().change("input-1", old -> reach);
    }
    Path other = brokers.folder(2).path("input-1");
    byte[] sound = Folders.bytes(other);
    Files.write(KafkaSegment.path(other, 0), new byte[] {1, 2, 3});
    assertThatThrownBy(() -> brokers.catchUp(2)).hasMessageContaining("cannot be compared until");
    assertThat(Folders.bytes(other)).isEqualTo(sound);
  }

  /** Kafka would keep the transaction open, since its marker at offset 3 never comes. */
  @Test
  void anImageFromWithinATransactionThatTheOthersHaveTrimmedIsReplaced() throws IOException {
    String current = "- b=1 c=1 - d=1";
    write(List.of(current, current, "?a=1 b=1 c=1"));
    for (int broker = 0; broker < 2; broker++) {
      var reach = new RecordedLogEnd(Folders.TOPIC, 1, 5, Histories.EPOCH, 5, Histories.EPOCH);
      brokers.folder(broker).ledger().change(LOG, old -> reach);
      brokers.server(broker).announce(() -> true);
    }
    brokers.catchUp(2);
    assertThat(copies().get(2)).isEqualTo(copies().get(0));
  }

  private void keepTwoReplicas(Path root) throws IOException {
    brokers.close();
    found(root, List.of(0, 1));
  }

  private void found(Path root, List<Integer> replicas) throws IOException {
    brokers = new StoppedBrokers(root, 3);
    brokers.createTopic("input", replicas, 0, 1, 2);
    var policy = new ConfigRecord().setResourceName("input").setName("cleanup.policy");
    brokers.commit(2, policy.setValue("compact"), 0, 1, 2);
  }

  private void damage(int broker, long segment) throws IOException {
    Files.write(KafkaSegment.path(brokers.folder(broker).path(LOG), segment), new byte[] {1, 2, 3});
  }

  private void rule(int right, int... told) throws IOException {
    for (int broker : told) {
      Files.writeString(brokers.dir(broker).resolve(Rulings.FILE), LOG + " " + right + "\n");
    }
  }

  private List<byte[]> write(List<String> histories) throws IOException {
    for (int broker = 0; broker < histories.size(); broker++) {
      LogFolder folder = brokers.folder(broker);
      long end = Histories.write(folder.path(LOG), histories.get(broker)).to();
      var reach = new RecordedLogEnd(Folders.TOPIC, 0, end, Histories.EPOCH, end, Histories.EPOCH);
      folder.ledger().change(LOG, old -> reach);
    }
    return copies();
  }

  private String doubted(int broker) throws IOException {
    List<String> words = new ArrayList<>();
    for (Path log : SmallFiles.list(brokers.folder(broker).doubted(), LOG + ".*")) {
      for (var each :
          MemoryRecords.readableRecords(ByteBuffer.wrap(Folders.bytes(log))).records()) {
        words.add(each.offset() + ":" + Utils.utf8(each.key()) + "=" + Utils.utf8(each.value()));
      }
    }
    return String.join(" ", words);
  }

  private List<byte[]> copies() throws IOException {
    List<byte[]> all = new ArrayList<>();
    for (int broker = 0; broker < 3; broker++) {
      all.add(Folders.bytes(brokers.folder(broker).path(LOG)));
    }
    return all;
  }
}
