package takt.sim.input;

import java.util.Arrays;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import takt.api.connector.Cut;

/** In which batch each record of a log is due. */
public final class Traffic {
  /** See {@link Traffic#batchOf}. */
  public interface Schedule {
    long batchOf(int partition, long offset);
  }

  private final long[] records;
  private final Schedule schedule;

  private Traffic(long[] records, Schedule schedule) {
    this.records = records;
    this.schedule = schedule;
  }

  /** The same number of records in every partition and batch. */
  public static Traffic steady(int partitions, long batches, int recordsPerBatch) {
    return new Traffic(
        alike(partitions, batches * recordsPerBatch), (p, offset) -> offset / recordsPerBatch);
  }

  /** More records than any run can read. */
  public static Traffic endless(int partitions, Schedule schedule) {
    return new Traffic(alike(partitions, 1L << 40), schedule);
  }

  /** Busy and quiet partitions, bursts, and runs of batches with no record at all. */
  public static Traffic uneven(
      RandomGenerator random, int partitions, int batches, int recordsPerBatch) {
    double[] shares = random.doubles(partitions).map(x -> x < 0.1 ? 0 : 3 * x * x).toArray();
    IntStream.Builder[] due = new IntStream.Builder[partitions];
    Arrays.setAll(due, partition -> IntStream.builder());
    for (int batch = 0; batch < batches; batch++) {
      if (random.nextInt(40) == 0) {
        batch += random.nextInt(1 + batches / 4);
      }
      double mean = (random.nextInt(30) == 0 ? 8.0 : 1.0) * recordsPerBatch / partitions;
      for (int partition = 0; partition < partitions; partition++) {
        int count = (int) (mean * shares[partition] + random.nextDouble());
        for (int i = 0; i < count; i++) {
          due[partition].add(Math.min(batch, batches - 1));
        }
      }
    }
    int[][] table = Arrays.stream(due).map(b -> b.build().toArray()).toArray(int[][]::new);
    return new Traffic(
        Arrays.stream(table).mapToLong(partition -> partition.length).toArray(),
        (partition, offset) -> table[partition][(int) offset]);
  }

  /** The same records, with this many empty batches after each span of batches. */
  public Traffic withPauses(long span, long pause) {
    return new Traffic(
        records,
        (partition, offset) -> {
          long batch = schedule.batchOf(partition, offset);
          return batch + batch / span * pause;
        });
  }

  public int partitions() {
    return records.length;
  }

  public long records(int partition) {
    return records[partition];
  }

  /** Never falls as the offset rises, and is {@link Cut#ENDED} past the last record. */
  public long batchOf(int partition, long offset) {
    return offset < records[partition] ? schedule.batchOf(partition, offset) : Cut.ENDED;
  }

  /** The batch of the last record. */
  public long lastBatch() {
    return IntStream.range(0, partitions())
        .mapToLong(p -> records[p] == 0 ? 0 : batchOf(p, records[p] - 1))
        .max()
        .orElse(0);
  }

  private static long[] alike(int partitions, long recordsEach) {
    long[] records = new long[partitions];
    Arrays.fill(records, recordsEach);
    return records;
  }
}
