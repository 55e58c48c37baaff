package takt.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import takt.api.connector.Position;
import takt.base.World;
import takt.engine.log.Manifest;
import takt.engine.meta.Scope;
import takt.engine.pick.BatchFinder;
import takt.engine.pick.RecordId;
import takt.simworld.Simulation;

/** Batch b of the log ends at offset 3 * (b / 2 + 1), so every other batch is empty. */
class BatchFinderTest {
  private static final long GONE = -1;

  private final Simulation sim = new Simulation(1);
  private final World reader = sim.addMachine("reader").start();
  private final FakeLog log = new FakeLog(sim, reader, false);
  private final Map<Long, Long> batchOfOffset = new TreeMap<>();
  private BatchFinder finder;
  private int committed;
  private boolean areRowsMissing;

  @BeforeEach
  void start() {
    BatchFinder.Listener listener =
        new BatchFinder.Listener() {
          @Override
          public void found(Scope work, Manifest batch, List<RecordId> records, Runnable done) {
            if (areRowsMissing) {
              return;
            }
            records.forEach(
                record -> assertThat(batchOfOffset.put(record.offset(), batch.batch())).isNull());
            reader.loop().schedule(3, done);
          }

          @Override
          public void gone(List<RecordId> records) {
            records.forEach(
                record -> assertThat(batchOfOffset.put(record.offset(), GONE)).isNull());
          }
        };
    reader
        .loop()
        .execute(() -> finder = new BatchFinder(new Scope(reader), log, log.job.id(), listener));
  }

  @Test
  void aRecordIsFoundOnlyOnceItsBatchIsCommitted() {
    find(0, 9);
    commit(3);
    awaitAnswers(6);
    assertThat(sim.runUntil(() -> batchOfOffset.size() > 6, 100_000)).isFalse();

    commit(2);
    awaitAnswers(9);
    batchOfOffset.forEach((offset, batch) -> assertThat(batch).isEqualTo(offset / 3 * 2));
  }

  @Test
  void everyOldRecordIsFoundInItsBatchAlsoAfterARest() {
    commit(200);
    find(150, 300);
    awaitAnswers(150);
    assertThat(sim.runUntil(() -> false, 100_000)).isFalse();
    commit(20);
    find(0, 150);
    find(300, 330);

    awaitAnswers(330);
    batchOfOffset.forEach((offset, batch) -> assertThat(batch).isEqualTo(offset / 3 * 2));
  }

  @Test
  void aRecordWhoseBatchIsTrimmedIsNotPutInTheFirstThatIsKept() {
    commit(40);
    log.trimBefore(11);
    find(0, 60);

    awaitAnswers(60);
    batchOfOffset.forEach(
        (offset, batch) -> assertThat(batch).isEqualTo(offset < 18 ? GONE : offset / 3 * 2));
  }

  @Test
  void aTrimIsHeardOfWithoutACommit() {
    find(0, 30);
    commit(20);
    awaitAnswers(30);
    batchOfOffset.clear();
    log.trimBefore(19);
    assertThat(sim.runUntil(() -> false, 1_000)).isFalse();
    find(0, 30);
    awaitAnswers(30);
    assertThat(batchOfOffset.values()).containsOnly(GONE);
  }

  @Test
  void workOnABatchEndsOnceThatIsTrimmedAndLaterSearchesGoOn() {
    commit(200);
    areRowsMissing = true;
    find(0, 150);
    assertThat(sim.runUntil(() -> false, 100_000)).isFalse();
    log.trimBefore(100);
    awaitAnswers(150);
    assertThat(batchOfOffset.values()).containsOnly(GONE);

    areRowsMissing = false;
    find(200, 201);
    awaitAnswers(151);
    assertThat(batchOfOffset).containsEntry(200L, 132L);
  }

  private void commit(int batches) {
    for (int i = 0; i < batches; i++) {
      log.commitUpTo(
          List.of(new Position(0, 1_000, 0), new Position(1, 3L * (committed++ / 2 + 1), 0)));
    }
  }

  private void find(long from, long to) {
    List<RecordId> records =
        LongStream.range(from, to).mapToObj(offset -> new RecordId(1, offset)).toList();
    reader.loop().execute(() -> finder.find(records));
  }

  private void awaitAnswers(int count) {
    assertThat(sim.runUntil(() -> batchOfOffset.size() == count, 100_000)).isTrue();
  }
}
