package takt.tools.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import takt.reference.BatchResult;
import takt.reference.FraudLoop;
import takt.reference.Weights;
import takt.tools.bench.Recording.Event;
import takt.tools.bench.Recording.Seen;

/** Made-up recordings of 100 batches, of which 10 are the warm-up. */
class ReportTest {
  private static final long ORIGIN_MS = 1_000_000;
  private static final BenchWorkload WORKLOAD =
      BenchWorkload.fraud(new BenchProfiles(1, 4, 1000).phase(10, 3000).profile(), true, 100, 1000);

  /** Right answers, each seen 20 ms after its close unless another delay is given. */
  private static List<Seen> seen(Map<Integer, Integer> delaysMs) {
    return seen(WORKLOAD, 100, delaysMs);
  }

  private static List<Seen> seen(
      BenchWorkload workload, int batches, Map<Integer, Integer> delaysMs) {
    List<Seen> all = new ArrayList<>();
    for (BatchResult right :
        FraudLoop.run(workload.referenceLog(batches), Weights.DEFAULT, r -> {})) {
      long closedMs = ORIGIN_MS + (right.batch() + 1) * 100;
      long seenMs = closedMs + delaysMs.getOrDefault((int) right.batch(), 20);
      all.add(
          new Seen(
              right.batch(),
              right.records(),
              right.digest(),
              closedMs,
              seenMs - 5,
              seenMs * 1000,
              (seenMs - 2) * 1000));
    }
    return all;
  }

  private static Report report(List<Seen> batches, Event... events) {
    return report(WORKLOAD, batches, events);
  }

  private static Report report(BenchWorkload workload, List<Seen> batches, Event... events) {
    Recording recording =
        new Recording(
            1,
            workload,
            "",
            0,
            ORIGIN_MS,
            true,
            Shard.ALL,
            batches,
            List.of(events),
            Usage.UNKNOWN,
            List.of());
    return Report.of(recording, true, Reread.Result.NONE);
  }

  private static Event at(long ms) {
    return new Event((ORIGIN_MS + ms) * 1000, "kill", "");
  }

  private static List<String> problemsAfter(Consumer<List<Seen>> spoil) {
    List<Seen> batches = seen(Map.of());
    spoil.accept(batches);
    Report report = report(batches);
    assertThat(report.ok()).isFalse();
    return report.problems();
  }

  @Test
  void latencyRunsFromEachRecordsArrivalAndLeavesOutOnlyTheWarmUp() {
    Report report = report(seen(Map.of(0, 115)));
    assertThat(report.problems()).isEmpty();
    assertThat(report.records()).isCloseTo(27_000L, withinPercentage(0.1));
    assertThat(report.eventsPerSecond()).isCloseTo(3000, withinPercentage(0.1));
    assertThat(report.latency().p50Ms()).isCloseTo(70, withinPercentage(2));
    assertThat(report.latency().p99Ms()).isCloseTo(119, withinPercentage(1));
    assertThat(report.latency().worstMs()).isCloseTo(120, withinPercentage(1));
    assertThat(report.firstMinuteLatency().worstMs()).isCloseTo(215, withinPercentage(1));
    assertThat(ReportText.of(report))
        .contains("close to commit 15.0/15.0 ms, to the reader 3.0/3.0 ms, to its rows 2.0/2.0 ms");
  }

  @Test
  void catchUpEndsOnlyWhenLatencyStaysLow() {
    // Batches 30 and 31 are late, 32 to 34 are not, 35 is late again; 36 is seen at 3990 ms.
    Map<Integer, Integer> delays =
        Map.of(
            30, 450, 31, 360, 32, 270, 33, 180, 34, 90, 35, 380, 36, 290, 37, 200, 38, 110, 99,
            500);
    Report report = report(seen(delays), at(3050), at(6000), at(9000));
    assertThat(report.faults())
        .extracting(Report.CatchUp::catchUpMs)
        .containsExactly(940L, 0L, null);
    assertThat(report.lateBatches()).isEqualTo(4);
    assertThat(report.steadyLatency().worstMs()).isLessThan(400);
    assertThat(report.latency().worstMs()).isCloseTo(600, withinPercentage(1));
    assertThat(ReportText.of(report)).contains("kill: not caught up", "(0.94 0.00 -)");
  }

  @Test
  void aStallLongAfterAFaultCountsAsSteady() {
    BenchWorkload longer =
        BenchWorkload.fraud(
            new BenchProfiles(1, 4, 1000).phase(30, 300).profile(), true, 100, 1000);
    Map<Integer, Integer> delays = Map.of(30, 350, 31, 260, 32, 170, 250, 350, 251, 260, 252, 170);

    Report report = report(longer, seen(longer, 300, delays), at(3050));

    assertThat(report.faults().get(0).catchUpMs()).isEqualTo(410);
    assertThat(report.steadyLatency().worstMs()).isGreaterThan(400);
  }

  @Test
  void everyBrokenPromiseFailsTheCheck() {
    assertThat(problemsAfter(all -> all.remove(40)))
        .containsExactly("batch 41 was seen where batch 40 was due");
    assertThat(problemsAfter(all -> all.add(40, all.get(40))))
        .containsExactly("batch 40 was seen where batch 41 was due");
    assertThat(problemsAfter(all -> Collections.swap(all, 40, 41))).hasSize(3);
    assertThat(problemsAfter(all -> all.remove(99)))
        .containsExactly("99 batches were seen, and the job has 100");
    assertThat(problemsAfter(List::clear))
        .containsExactly("0 batches were seen, and the job has 100");
    assertThat(problemsAfter(all -> all.set(3, changed(all.get(3), 1, 0, 0))))
        .singleElement()
        .asString()
        .contains("batch 3 has", "the plain loop has");
    assertThat(problemsAfter(all -> all.set(3, changed(all.get(3), 0, 1, 0))))
        .containsExactly("batch 3 closed at 1000401, not 1000400");
    assertThat(problemsAfter(all -> all.set(0, changed(all.get(0), 0, 0, -100_000))))
        .containsExactly("batch 0 was seen before its interval had ended");
  }

  private static Seen changed(Seen seen, long digest, long closedMs, long seenMicros) {
    return new Seen(
        seen.batch(),
        seen.records(),
        seen.digest() + digest,
        seen.closedAtMs() + closedMs,
        seen.committedAtMs(),
        seen.seenAtMicros() + seenMicros,
        seen.commitSeenAtMicros());
  }

  @Test
  void allVersionsOfARecordingReadAlike() throws IOException {
    assertThat(Recording.read(Path.of("src/test/resources/recording-v3.json")))
        .isEqualTo(Recording.read(Path.of("src/test/resources/recording-v2.json")))
        .isEqualTo(Recording.read(Path.of("src/test/resources/recording-v1.json")));
  }

  @Test
  void aBatchIsSeenWithItsLastShardAndIsRightOnlyIfTheirRowsAddUp() {
    Recording first = shard(0, seen(Map.of(30, 450)), digest -> digest - 7);
    Recording joined =
        JoinedRecordings.of(List.of(shard(1, seen(Map.of(30, 450)), digest -> 7), first));
    assertThat(joined.batches().get(30).seenAtMicros())
        .isEqualTo(first.batches().get(30).seenAtMicros() + 1000);
    assertThat(Report.of(joined, true, Reread.Result.NONE).problems()).isEmpty();

    Recording wrong =
        JoinedRecordings.of(List.of(first, shard(1, seen(Map.of(30, 450)), digest -> 8)));
    assertThat(Report.of(wrong, true, Reread.Result.NONE).ok()).isFalse();
    Recording ofAnotherRun = shard(1, seen(Map.of()), digest -> 7);
    assertThat(JoinedRecordings.of(List.of(first, ofAnotherRun)).problems())
        .containsExactly("shard 1/2 saw another batch 30");
    for (List<Recording> incomplete : List.of(List.of(first), List.of(first, first))) {
      assertThatThrownBy(() -> JoinedRecordings.of(incomplete))
          .hasMessageContaining("each shard's once");
    }
  }

  /** Shard 1 has its rows a millisecond after shard 0. */
  private static Recording shard(int index, List<Seen> whole, LongUnaryOperator part) {
    List<Seen> batches =
        whole.stream()
            .map(
                seen ->
                    new Seen(
                        seen.batch(),
                        seen.records(),
                        part.applyAsLong(seen.digest()),
                        seen.closedAtMs(),
                        seen.committedAtMs(),
                        seen.seenAtMicros() + 1000L * index,
                        seen.commitSeenAtMicros()))
            .toList();
    return new Recording(
        3,
        WORKLOAD,
        "",
        0,
        ORIGIN_MS,
        true,
        new Shard(index, 2),
        batches,
        List.of(),
        Usage.UNKNOWN,
        List.of());
  }

  @Test
  void aRecordingOfVersionOneStillChecksAndACutOneIsRefused(@TempDir Path folder)
      throws IOException {
    Path golden = Path.of("src/test/resources/recording-v1.json");
    Recording recording = Recording.read(golden);
    Report report = Report.of(recording, true, Reread.Result.NONE);
    assertThat(report.ok()).isTrue();
    assertThat(report.checkedBatches()).isEqualTo(10);
    assertThat(report.legs()).isNull();
    Path copy = folder.resolve("copy.json");
    recording.write(copy);
    assertThat(Recording.read(copy)).isEqualTo(recording);
    Files.writeString(copy, Files.readString(golden).substring(0, 500));
    assertThatThrownBy(() -> Recording.read(copy)).hasMessageContaining("not a whole recording");
  }
}
