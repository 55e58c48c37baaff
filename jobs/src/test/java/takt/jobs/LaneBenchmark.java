package takt.jobs;

import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Phaser;
import takt.reference.Txn;
import takt.runtime.Lane;
import takt.runtime.Parcel;
import takt.runtime.Program;
import takt.runtime.Programs;
import takt.runtime.Routing;
import takt.runtime.StageResult;
import takt.runtime.Step;

/**
 * Measures the CPU time of the fraud job's lanes with no engine around them, one thread each. Every
 * lane gets what one of 16 has at 4 million events a second and 20 million cards. Making the input
 * is not counted. Arguments: lanes, batches.
 */
public final class LaneBenchmark {
  private static final int STAGES = 3;
  private static final int WINDOW = 2;
  private static final int REPORT_BATCHES = 100;
  private static final com.sun.management.ThreadMXBean THREADS =
      (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();

  private final Program program = Programs.compile(new FraudJob(), Map.of());
  private final Traffic traffic;
  private final Routing routing;
  private final Phaser barrier;
  private final StageResult[] results;
  private final long[][] reports;

  private LaneBenchmark(Traffic traffic, int lanes) {
    this.traffic = traffic;
    routing = new Routing(new int[16 * lanes], lanes);
    Arrays.setAll(routing.laneOfGroup(), group -> group % lanes);
    barrier = new Phaser(lanes);
    results = new StageResult[lanes];
    reports = new long[lanes][];
  }

  public static void main(String[] args) throws IOException {
    int lanes = Integer.parseInt(args[0]);
    String profile =
        """
        {"seed": 1, "partitions": %d, "cards": %d, "merchants": %d,
         "phases": [{"seconds": %d, "rate": %d}]}
        """
            .formatted(
                4 * lanes,
                1_250_000 * lanes,
                12_500 * lanes,
                Integer.parseInt(args[1]) / 10,
                250_000 * lanes);
    Path folder = Files.createTempDirectory("takt");
    var benchmark = new LaneBenchmark(new Traffic(folder, 100, profile), lanes);
    Files.delete(folder.resolve("profile.json"));
    Files.delete(folder);
    for (int i = 0; i < lanes; i++) {
      new Thread(benchmark.new Runner(i)).start();
    }
  }

  private void print() {
    double[] each = new double[reports[0].length];
    double events = (double) Arrays.stream(reports).mapToLong(report -> report[0]).sum();
    Arrays.setAll(each, i -> Arrays.stream(reports).mapToLong(report -> report[i]).sum() / events);
    System.out.printf(
        "an event: %.0f ns = %.0f + %.0f + %.0f, %.0f B allocated, %.1f B of rows;"
            + " checkpoints: %.0f ns, %.1f B; parcels: %.0f B%n",
        each[1] + each[2] + each[3],
        each[1],
        each[2],
        each[3],
        each[4],
        each[5],
        each[6],
        each[7],
        each[8]);
  }

  private final class Runner implements Runnable {
    private final int number;
    private final Lane lane;
    private final long[] nanos = new long[STAGES];
    private final byte[] block = new byte[256 * Txn.BYTES];
    private long records;
    private long rowBytes;
    private long chunkBytes;
    private long parcelBytes;
    private long allocatedBefore;

    Runner(int number) {
      this.number = number;
      int keyGroups = routing.laneOfGroup().length;
      lane = program.newLane(keyGroups, traffic.source, ByteBufAllocator.DEFAULT);
      BitSet groups = new BitSet();
      for (int group = number; group < keyGroups; group += routing.lanes()) {
        groups.set(group);
      }
      lane.assign(groups, routing, false);
    }

    @Override
    public void run() {
      try {
        for (long batch = 0; batch < traffic.batches(); batch++) {
          runBatch(new Step(batch, 100, program.firstCarry(), Map.of()));
          lane.committed(batch - WINDOW);
          if ((batch + 1) % REPORT_BATCHES == 0) {
            report(batch);
          }
        }
      } catch (IOException e) {
        throw new IllegalStateException(e);
      }
    }

    private void runBatch(Step step) throws IOException {
      List<Parcel> parcels = new ArrayList<>();
      for (int stage = 0; stage < STAGES; stage++) {
        long start = THREADS.getCurrentThreadCpuTime();
        StageResult result =
            stage == 0 ? lane.runFirst(step, input(step.batch())) : lane.run(step, stage, parcels);
        parcels.forEach(parcel -> parcel.bytes().release());
        nanos[stage] += THREADS.getCurrentThreadCpuTime() - start;
        records += result.records();
        rowBytes += result.rows().readableBytes();
        result.rows().release();
        result.parcels().forEach(parcel -> parcelBytes += parcel.bytes().readableBytes());
        results[number] = result;
        barrier.arriveAndAwaitAdvance();
        parcels.clear();
        for (StageResult other : results) {
          other.parcels().stream().filter(parcel -> parcel.lane() == number).forEach(parcels::add);
        }
        barrier.arriveAndAwaitAdvance();
      }
    }

    private Lane.Input input(long batch) {
      return sinks -> {
        for (int p = number; p < traffic.partitions(); p += routing.lanes()) {
          var sink = sinks.apply(p);
          long end = traffic.firstOffset(p, batch + 1);
          for (long offset = traffic.firstOffset(p, batch); offset < end; offset += 256) {
            int count = (int) Math.min(256, end - offset);
            long start = System.nanoTime();
            traffic.read(p, offset, count, block, 0);
            nanos[0] -= System.nanoTime() - start;
            sink.acceptAll(offset, block, 0, Txn.BYTES, count);
          }
        }
      };
    }

    private void report(long batch) {
      long allocated = THREADS.getCurrentThreadAllocatedBytes() - allocatedBefore;
      long start = THREADS.getCurrentThreadCpuTime();
      lane.beginCheckpoint(batch, batch - REPORT_BATCHES);
      boolean complete = false;
      while (!complete) {
        complete =
            lane.continueCheckpoint(
                (group, chunk) -> {
                  chunkBytes += chunk.readableBytes();
                  chunk.release();
                });
      }
      long checkpointNanos = THREADS.getCurrentThreadCpuTime() - start;
      reports[number] =
          new long[] {
            records,
            nanos[0],
            nanos[1],
            nanos[2],
            allocated,
            rowBytes,
            checkpointNanos,
            chunkBytes,
            parcelBytes
          };
      barrier.arriveAndAwaitAdvance();
      if (number == 0) {
        print();
      }
      Arrays.fill(nanos, 0);
      records = 0;
      rowBytes = 0;
      chunkBytes = 0;
      parcelBytes = 0;
      allocatedBefore = THREADS.getCurrentThreadAllocatedBytes();
    }
  }
}
