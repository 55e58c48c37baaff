package takt.kafka.source;

import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.jspecify.annotations.Nullable;
import takt.kafka.BrokerRequests;
import takt.kafka.Topics;

/**
 * Gives the empty logs of a topic of cuts their first entries. If the topic was deleted under
 * several jobs, some have cut batches that the others have yet to cut alike. So each job's readers
 * hand in their last seals, and the logs begin with those. Where that cannot be known, all that the
 * input holds counts as cut, and its cuts as {@link LostCuts lost}. No reader uses a log before it
 * has begun. Thread-safe.
 */
final class CutRescue {
  /** How long seals are awaited. A job that runs gives a sign of life within this time. */
  private static final Duration PATIENCE = Duration.ofSeconds(15);

  /** How long a job that has given one may take to open its readers, as after a recovery. */
  private static final Duration PATIENCE_WITH_LIVING = Duration.ofMinutes(2);

  /** A job has cut nothing this long after its last sign of life. */
  private static final long GONE_AFTER_MS = 3 * JobProgress.ALIVE_EVERY.toMillis();

  private static final long NO_GRACE = Integer.MAX_VALUE;

  /**
   * The numbers before the seals: the job, the home of its cuts, the new topic, and 1 if the seals
   * reach to where the job stands.
   */
  private static final int HEAD_NUMBERS = 4;

  /** What one process has handed in for a partition. */
  private record Part(long job, boolean whole, List<Seal> seals) {}

  private final String input;
  private final int home;
  private final TopicOrigin origin;
  private @Nullable Uuid foundEmpty;
  private long foundAtNanos;
  private Map<Long, Long> firstAliveAtMs = Map.of();

  CutRescue(String input, int home, TopicOrigin origin) {
    this.input = input;
    this.home = home;
    this.origin = origin;
  }

  /**
   * What a process hands in for a partition.
   *
   * @param whole whether it reads the partition now, so that its job has cut nothing beyond these
   */
  static OffsetAndMetadata note(long jobId, int home, Uuid cuts, boolean whole, List<Seal> seals) {
    List<Long> numbers =
        new ArrayList<>(
            List.of(jobId, (long) home, cuts.getLeastSignificantBits(), whole ? 1L : 0L));
    Seal before = new Seal(0, 0);
    for (Seal seal : seals) {
      numbers.add(seal.offset() - before.offset());
      numbers.add(seal.timeMs() - before.timeMs());
      before = seal;
    }
    return Groups.noted(0, numbers.stream().mapToLong(Long::longValue).toArray());
  }

  static boolean haveBegun(Topics cuts, String topic, int logs) throws IOException {
    return cuts.offsets(topic, logs, OffsetSpec.latest()).stream()
        .noneMatch(end -> end.offset() == 0);
  }

  /** Returns whether the logs have begun. If not, it is to be called again soon. */
  synchronized boolean begin(Topics cuts, BrokerRequests wire, Uuid id, int logs, Topics inputs)
      throws IOException {
    if (haveBegun(cuts, wire.topic(), logs)) {
      return true;
    }
    long askedAtNanos = System.nanoTime();
    var groups = Groups.all(inputs);
    Map<Integer, Long> lost = LostCuts.readSoFar(groups, input);
    ReachLog.addTo(lost, cuts, wire.topic());
    Map<Long, Long> aliveAtMs = JobProgress.aliveAtMs(groups, input, home);
    if (!id.equals(foundEmpty)) {
      foundEmpty = id;
      foundAtNanos = System.nanoTime();
      firstAliveAtMs = aliveAtMs;
    }
    Map<Integer, List<Seal>> rescued = new TreeMap<>();
    if (aliveAtMs.size() > 1) {
      int partitions = inputs.describe(input).map(its -> its.partitions().size()).orElse(0);
      List<Topics.Offset> ends = inputs.offsets(input, partitions, OffsetSpec.latest());
      for (int partition = 0; partition < partitions; partition++) {
        List<Part> parts = handedIn(groups, id, partition);
        List<Seal> seals = furthest(parts, aliveAtMs);
        Duration patience = lacksLivingJob(parts, aliveAtMs) ? PATIENCE_WITH_LIVING : PATIENCE;
        // A process that has the missing seals may be a moment slower than the others.
        if ((seals.isEmpty() || leavesBehind(parts, seals.get(0)))
            && askedAtNanos - foundAtNanos < patience.toNanos()) {
          return false;
        }
        long reach = lost.getOrDefault(partition, 0L);
        if (seals.isEmpty() || SealRuns.last(seals).offset() < reach) {
          seals = List.of(new Seal(ends.get(partition).offset(), System.currentTimeMillis()));
        }
        lost.put(partition, seals.get(0).offset());
        rescued.put(partition, seals);
      }
    }
    for (int log = 0; log < logs; log++) {
      PlainWrites.appendTo(
          id, wire, cuts.connection(), log, firstEntries(log, logs, lost, rescued));
    }
    return true;
  }

  private boolean lacksLivingJob(List<Part> parts, Map<Long, Long> aliveAtMs) {
    Set<Long> heard = heard(parts);
    return aliveAtMs.entrySet().stream()
        .anyMatch(
            job ->
                !heard.contains(job.getKey())
                    && !job.getValue().equals(firstAliveAtMs.get(job.getKey())));
  }

  private static Set<Long> heard(List<Part> parts) {
    return parts.stream().filter(Part::whole).map(Part::job).collect(toSet());
  }

  private static boolean leavesBehind(List<Part> parts, Seal first) {
    return parts.stream()
        .anyMatch(part -> part.whole() && SealRuns.last(part.seals()).offset() < first.offset());
  }

  /** The seals that cover all that any job has cut of a partition; empty if none are known to. */
  private static List<Seal> furthest(List<Part> parts, Map<Long, Long> aliveAtMs) {
    List<Seal> seals = SealRuns.joined(parts.stream().map(Part::seals).toList());
    if (seals.isEmpty()) {
      return seals;
    }
    Seal last = SealRuns.last(seals);
    Set<Long> heard = heard(parts);
    boolean covers =
        parts.stream().allMatch(part -> SealRuns.last(part.seals()).offset() <= last.offset())
            && aliveAtMs.entrySet().stream()
                .allMatch(
                    job ->
                        heard.contains(job.getKey())
                            || job.getValue() + GONE_AFTER_MS < last.timeMs());
    return covers ? seals : List.of();
  }

  private List<Part> handedIn(
      Map<String, Map<TopicPartition, OffsetAndMetadata>> groups, Uuid id, int partition)
      throws IOException {
    List<Part> parts = new ArrayList<>();
    for (var group : groups.entrySet()) {
      OffsetAndMetadata note = group.getValue().get(new TopicPartition(input, partition));
      long[] numbers =
          note != null && JobProgress.hasSeals(group.getKey()) ? Groups.numbers(note) : new long[0];
      if (numbers.length > HEAD_NUMBERS + 1 && numbers[1] == home) {
        List<Seal> seals = new ArrayList<>();
        Seal seal = new Seal(0, 0);
        for (int at = HEAD_NUMBERS; at + 1 < numbers.length; at += 2) {
          seal = new Seal(seal.offset() + numbers[at], seal.timeMs() + numbers[at + 1]);
          seals.add(seal);
        }
        boolean whole = numbers[3] == 1 && numbers[2] == id.getLeastSignificantBits();
        parts.add(new Part(numbers[0], whole, seals));
      }
    }
    return parts;
  }

  private SimpleRecord[] firstEntries(
      int log, int logs, Map<Integer, Long> lost, Map<Integer, List<Seal>> rescued) {
    Map<Integer, Long> its = new HashMap<>(lost);
    its.keySet().removeIf(partition -> partition % logs != log);
    List<CutEntry> entries = new ArrayList<>(List.of(CutEntry.offering(origin, its)));
    while (true) {
      int index = entries.size() - 1;
      Map<Integer, Seal> seals = new HashMap<>();
      rescued.forEach(
          (partition, all) -> {
            if (partition % logs == log && index < all.size()) {
              seals.put(partition, all.get(index));
            }
          });
      if (seals.isEmpty()) {
        long nowMs = System.currentTimeMillis();
        return entries.stream().map(entry -> entry.toRecord(nowMs)).toArray(SimpleRecord[]::new);
      }
      entries.add(new CutEntry(origin, logs, rescued.size(), seals, 0, NO_GRACE));
    }
  }
}
