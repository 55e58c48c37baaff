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
import takt.reference.Txn;
import takt.runtime.Lane;
import takt.runtime.Program;
import takt.runtime.Programs;
import takt.runtime.Routing;
import takt.runtime.ShuffleBuffer;
import takt.runtime.StageResult;
import takt.runtime.Step;

/**
 * Measures the CPU time of the fraud job's lanes with no engine around them. One thread runs them
 * in turn. Making the input is timed apart, and shows how fast the machine was meanwhile.
 * Arguments: lanes, key groups, cards, records in a batch, batches.
 */
public final class LaneBenchmark {
  private static final int STAGES = 3;
  private static final int WINDOW = 2;
  private static final int REPORTS = 5;
  private static final com.sun.management.ThreadMXBean THREADS =
      (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();

  private final Program program = Programs.compile(new FraudJob(), Map.of());
  private final SampleTransactions traffic;
  private final Lane[] lanes;
  private final byte[] block = new byte[256 * Txn.BYTES];
  private final long[] nanos = new long[STAGES];
  private long inputNanos;
  private long records;
  private long shuffleBufferBytes;
  private long chunkBytes;
  private long allocatedBefore;

  private LaneBenchmark(SampleTransactions traffic, int count, int keyGroups) {
    this.traffic = traffic;
    Routing routing = new Routing(new int[keyGroups], count);
    Arrays.setAll(routing.laneOfGroup(), group -> group % count);
    lanes = new Lane[count];
    for (int i = 0; i < count; i++) {
      lanes[i] = program.newLane(keyGroups, traffic.source, ByteBufAllocator.DEFAULT);
      BitSet groups = new BitSet();
      for (int group = i; group < keyGroups; group += count) {
        groups.set(group);
      }
      lanes[i].assign(groups, routing, false);
    }
  }

  public static void main(String[] args) throws IOException {
    int[] given = Arrays.stream(args).mapToInt(Integer::parseInt).toArray();
    int rate = 10 * given[3];
    String profile =
        """
        {"seed": 1, "partitions": %d, "cards": %d, "merchants": 200000, "partition_skew": 2,
         "phases": [{"preload": true, "rate": %d}, {"seconds": %d, "rate": %d}]}
        """
            .formatted(4 * given[0], given[2], rate, given[4] / 10, rate);
    Path folder = Files.createTempDirectory("takt");
    var benchmark =
        new LaneBenchmark(new SampleTransactions(folder, 100, profile), given[0], given[1]);
    Files.delete(folder.resolve("profile.json"));
    Files.delete(folder);
    benchmark.run(given[4] / REPORTS);
  }

  private void run(int reportBatches) throws IOException {
    long reported = -1;
    for (long batch = 0; batch < traffic.batches(); batch++) {
      runBatch(new Step(batch, 100, program.firstCarry(), Map.of()));
      long left = traffic.batches() - 1 - batch;
      if (left % reportBatches == 0 && left <= (long) REPORTS * reportBatches) {
        report(batch, reported);
        reported = batch;
      }
    }
  }

  private void runBatch(Step step) throws IOException {
    List<List<ShuffleBuffer>> inboxes = List.of();
    for (int stage = 0; stage < STAGES; stage++) {
      List<List<ShuffleBuffer>> next = new ArrayList<>();
      Arrays.stream(lanes).forEach(lane -> next.add(new ArrayList<>()));
      long start = THREADS.getCurrentThreadCpuTime();
      for (int i = 0; i < lanes.length; i++) {
        StageResult result =
            stage == 0
                ? lanes[i].runFirst(step, input(i, step.batch()))
                : lanes[i].run(step, stage, inboxes.get(i));
        records += result.records();
        result.rows().release();
        for (ShuffleBuffer shuffleBuffer : result.shuffleBuffers()) {
          shuffleBufferBytes += shuffleBuffer.bytes().readableBytes();
          next.get(shuffleBuffer.lane()).add(shuffleBuffer);
        }
      }
      inboxes.forEach(inbox -> inbox.forEach(shuffleBuffer -> shuffleBuffer.bytes().release()));
      nanos[stage] += THREADS.getCurrentThreadCpuTime() - start;
      inboxes = next;
    }
    Arrays.stream(lanes).forEach(lane -> lane.committed(step.batch() - WINDOW));
  }

  private Lane.Input input(int lane, long batch) {
    return sinks -> {
      for (int p = lane; p < traffic.partitions(); p += lanes.length) {
        var sink = sinks.apply(p);
        long end = traffic.firstOffset(p, batch + 1);
        for (long offset = traffic.firstOffset(p, batch); offset < end; offset += 256) {
          int count = (int) Math.min(256, end - offset);
          long start = System.nanoTime();
          traffic.read(p, offset, count, block, 0);
          inputNanos += System.nanoTime() - start;
          sink.acceptAll(offset, block, 0, Txn.BYTES, count);
        }
      }
    };
  }

  private void report(long batch, long sinceBatch) {
    long allocated = THREADS.getCurrentThreadAllocatedBytes() - allocatedBefore;
    long start = THREADS.getCurrentThreadCpuTime();
    Arrays.stream(lanes).forEach(lane -> checkpoint(lane, batch, sinceBatch));
    double events = (double) records;
    nanos[0] -= inputNanos;
    System.out.printf(
        "an event: %.0f ns = %.0f + %.0f + %.0f; input %.1f ns; %.0f B allocated;"
            + " shuffle buffers %.1f B; checkpoints %.0f ns, %.1f B%n",
        Arrays.stream(nanos).sum() / events,
        nanos[0] / events,
        nanos[1] / events,
        nanos[2] / events,
        inputNanos / events,
        allocated / events,
        shuffleBufferBytes / events,
        (THREADS.getCurrentThreadCpuTime() - start) / events,
        chunkBytes / events);
    Arrays.fill(nanos, 0);
    inputNanos = 0;
    records = 0;
    chunkBytes = 0;
    shuffleBufferBytes = 0;
    allocatedBefore = THREADS.getCurrentThreadAllocatedBytes();
  }

  private void checkpoint(Lane lane, long batch, long sinceBatch) {
    lane.beginCheckpoint(batch, sinceBatch);
    boolean complete = false;
    while (!complete) {
      complete =
          lane.continueCheckpoint(
              (group, chunk) -> {
                chunkBytes += chunk.readableBytes();
                chunk.release();
              });
    }
  }
}
