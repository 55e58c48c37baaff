package takt.kafka.source.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import takt.api.connector.Cut;
import takt.api.connector.Position;
import takt.kafka.source.cuts.CutEntry;
import takt.kafka.source.cuts.CutLog;
import takt.kafka.source.cuts.CutRules;
import takt.kafka.source.cuts.TopicOrigin;

/** A reader without room for a batch's records holds few, and cuts as one with room does. */
class CrowdedReaderTest {
  private static final int PARTITIONS = 40;
  private static final int LANES = 2;
  private static final int LOGS = 3;
  private static final int RECORDS = 2_500;
  private static final int FETCH_RECORDS = 20;
  private static final int CAP_RECORDS = 1_000;
  private static final int KEPT_RECORDS = 1_000;
  private static final long NOW_MS = 10_000;
  private static final CutRules RULES = new CutRules(0, 100, 50, 32 * CAP_RECORDS, 5_000);

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void whateverTheOrderOfFetchesAndSeals(int seed) throws IOException {
    List<CutEntry> stored = new ArrayList<>();
    List<Integer> storedIn = new ArrayList<>();
    Job first = new Job(seed, seed % 2 == 0 ? Long.MAX_VALUE : 64 * KEPT_RECORDS, stored, storedIn);
    Job second =
        new Job(seed, seed % 2 == 0 ? 64 * KEPT_RECORDS : Long.MAX_VALUE, stored, storedIn);

    assertThat(first.run()).isEqualTo(second.run());
    assertThat(first.tookTurns).isNotEqualTo(second.tookTurns);
    // A lane's bound, each partition's share of as much again, and the one that is filling.
    long bound = LANES * (2 * KEPT_RECORDS + CAP_RECORDS) + 2 * PARTITIONS * FETCH_RECORDS;
    assertThat((seed % 2 == 0 ? second : first).mostHeld).isLessThan(bound);
    assertThat((seed % 2 == 0 ? first : second).mostHeld).isGreaterThan(2 * bound);
  }

  /** Most partitions have one timestamp, some have rising ones, and some are empty. */
  private static TopicRecord recordAt(int partition, long offset) {
    return new TopicRecord(offset, partition % 5 == 1 ? offset / 4 : 0, new byte[0], 0, 0);
  }

  private static long endOf(int partition) {
    return partition % 10 == 7 ? 0 : RECORDS - 13L * partition;
  }

  /** One process's readers and keeper, which take turns at random. */
  private static final class Job implements ReaderPartitions.Listener {
    private final Random random;
    private final List<CutEntry> stored;
    private final List<Integer> storedIn;
    private final List<ReaderPartitions> lanes = new ArrayList<>();
    private final List<CutLog> logs;
    private final int[] readTo = new int[LOGS];
    private final long[] fetchedTo = new long[PARTITIONS];
    private final Position[] at = new Position[PARTITIONS];
    long mostHeld;
    boolean tookTurns;

    Job(int seed, long keptBytes, List<CutEntry> stored, List<Integer> storedIn) {
      this.stored = stored;
      this.storedIn = storedIn;
      random = new Random(seed ^ keptBytes);
      IntStream.range(0, PARTITIONS).forEach(each -> at[each] = new Position(each, 0, 0));
      for (int lane = 0; lane < LANES; lane++) {
        int its = lane;
        var from = List.of(at).stream().filter(each -> each.partition() % LANES == its).toList();
        lanes.add(new ReaderPartitions(from, RULES, true, this, keptBytes));
      }
      var writer = new CutLog.Writer(new TopicOrigin(0, 5_000), () -> PARTITIONS, true, false);
      logs = CutLog.of(lanes, LOGS, writer);
    }

    List<String> run() throws IOException {
      List<String> cuts = new ArrayList<>();
      for (long batch = 0; batch < 10; batch++) {
        for (int turns = 0; !isReady(batch); turns++) {
          assertThat(turns).as("turns for batch %d", batch).isLessThan(200_000);
          if (random.nextInt(50) == 0) {
            seal(logs.get(random.nextInt(LOGS)));
          } else {
            fetch(random.nextInt(PARTITIONS));
          }
          tookTurns |= lanes.get(0).takeTurns();
          mostHeld =
              Math.max(mostHeld, lanes.stream().mapToLong(ReaderPartitions::heldRecords).sum());
        }
        for (int partition = 0; partition < PARTITIONS; partition++) {
          ReaderPartitions lane = lanes.get(partition % LANES);
          DueRecords.Taken taken = lane.cut(batch, at[partition]);
          Cut cut = taken.cut();
          if (lane.hasValuesFrom(at[partition])) {
            assertThat(taken.runs().stream().mapToLong(List::size).sum())
                .isEqualTo(cut.end().offset() - at[partition].offset());
          }
          at[partition] = cut.end();
          cuts.add(batch + " " + cut.end() + " " + cut.late());
        }
      }
      return cuts;
    }

    private boolean isReady(long batch) {
      return lanes.stream().filter(lane -> lane.ready(batch)).count() == LANES;
    }

    private void fetch(int partition) {
      ReaderPartitions lane = lanes.get(partition % LANES);
      if (lane.hasRoom(partition)) {
        long from = fetchedTo[partition];
        long to = Math.min(endOf(partition), from + FETCH_RECORDS);
        var records = LongStream.range(from, to).mapToObj(each -> recordAt(partition, each));
        lane.add(
            List.of(new Fetches.Fetched(partition, records.toList(), to, from == to, NOW_MS)),
            NOW_MS);
        fetchedTo[partition] = to;
      }
    }

    private void seal(CutLog log) throws IOException {
      CutEntry proposed = readTo[log.number] == stored.size() ? log.proposal() : null;
      if (proposed != null) {
        stored.add(proposed);
        storedIn.add(log.number);
      }
      for (; readTo[log.number] < stored.size(); readTo[log.number]++) {
        if (storedIn.get(readTo[log.number]) == log.number) {
          log.add(List.of(stored.get(readTo[log.number])));
        }
      }
    }

    @Override
    public void becameReady() {}

    @Override
    public void proposed() {}

    @Override
    public void madeRoom() {}
  }
}
