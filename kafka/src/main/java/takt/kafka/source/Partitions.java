package takt.kafka.source;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Position;

/**
 * What a reader holds of its partitions. Here the threads meet that fetch records, that store and
 * fetch seals, and that cut batches. Thread-safe.
 */
final class Partitions {
  /** How much all partitions together fetch beyond the next batch. */
  private static final long PREFETCH_BYTES = 16 << 20;

  /** Hears of changes, outside the lock. */
  interface Listener {
    /** The batch that was asked for can be cut now. */
    void becameReady();

    void proposed();

    void madeRoom();
  }

  /**
   * The seals that some partitions would like stored.
   *
   * @param batch the one that waits for a seal of these partitions, or {@link #NO_BATCH}
   * @param whole whether each partition for which it waits has a seal here
   * @param untilMs see {@link Sealer#cappedUntilMs}
   */
  record Proposal(long batch, boolean whole, Map<Integer, Seal> seals, long untilMs) {
    static final long NO_BATCH = Long.MAX_VALUE;
  }

  private record Partition(long firstOffset, Sealer sealer, DueRecords due) {}

  private final Map<Integer, Partition> all = new LinkedHashMap<>();
  private final long capBytes;
  private final long shareBytes;
  private final boolean storesSeals;
  private final Listener listener;

  /** The batch that is cut next, and whether the engine waits to hear that it is ready. */
  private long next;

  private boolean awaited;
  private @Nullable IOException failure;

  /**
   * Holds nothing yet.
   *
   * @param storesSeals if false, a seal counts as soon as it is proposed
   */
  Partitions(List<Position> from, CutRules rules, boolean storesSeals, Listener listener) {
    this.storesSeals = storesSeals;
    this.listener = listener;
    for (Position at : from) {
      DueRecords due = new DueRecords(rules);
      all.put(at.partition(), new Partition(at.offset(), new Sealer(at, rules, due), due));
    }
    capBytes = rules.capBytes();
    shareBytes = PREFETCH_BYTES / Math.max(1, from.size());
  }

  boolean ready(long batch) {
    boolean ready;
    boolean proposed;
    synchronized (this) {
      next = Math.max(next, batch);
      all.values().forEach(partition -> partition.sealer().cutFrom(batch));
      proposed = propose();
      ready = isReady();
      awaited = !ready;
    }
    if (proposed) {
      listener.proposed();
    }
    return ready;
  }

  DueRecords.Taken cut(long batch, Position from) throws IOException {
    DueRecords.Taken taken;
    boolean wasFull;
    boolean proposed = false;
    synchronized (this) {
      if (failure != null) {
        throw failure;
      }
      wasFull = !hasRoom(from.partition());
      taken = partition(from.partition()).due().cut(batch, from);
      if (next <= batch) {
        next = batch + 1;
        proposed = propose();
      }
    }
    if (proposed) {
      listener.proposed();
    }
    if (wasFull) {
      listener.madeRoom();
    }
    return taken;
  }

  /** Whether to fetch more records of a partition. */
  synchronized boolean hasRoom(int number) {
    Partition partition = partition(number);
    long heldBytes = partition.sealer().heldBytes();
    return heldBytes < capBytes && (heldBytes < shareBytes || !partition.due().canCut(next));
  }

  Set<Integer> numbers() {
    return all.keySet();
  }

  long firstOffset(int number) {
    return partition(number).firstOffset();
  }

  synchronized boolean awaitsFirstBatch() {
    return all.values().stream().anyMatch(partition -> partition.sealer().awaitsFirstBatch());
  }

  synchronized long sealsFromMs(List<Integer> numbers) {
    return sealers(numbers).mapToLong(Sealer::sealsFromMs).min().orElseThrow();
  }

  synchronized boolean haveRoomForSeals(List<Integer> numbers) {
    return sealers(numbers).allMatch(Sealer::hasRoomForSeals);
  }

  synchronized boolean needSeals(List<Integer> numbers) {
    return failure == null && sealers(numbers).anyMatch(sealer -> sealer.needsSeal(next));
  }

  /** The earliest of a time, among these partitions. */
  synchronized long earliest(List<Cursor> cursors, ToLongFunction<Sealer> timeMs) {
    long earliestMs = Long.MAX_VALUE;
    for (Cursor cursor : cursors) {
      earliestMs = Math.min(earliestMs, timeMs.applyAsLong(partition(cursor.partition).sealer()));
    }
    return earliestMs;
  }

  synchronized Proposal proposal(List<Integer> numbers) {
    Map<Integer, Seal> seals = new HashMap<>();
    for (int number : numbers) {
      Sealer sealer = partition(number).sealer();
      Seal seal = sealer.proposal(next);
      if (seal != null) {
        seals.put(number, seal);
      } else if (failure == null && sealer.needsSeal(next)) {
        return new Proposal(next, false, Map.of(), 0);
      }
    }
    long untilMs = sealers(numbers).mapToLong(each -> each.cappedUntilMs(next)).max().orElse(0);
    return new Proposal(needSeals(numbers) ? next : Proposal.NO_BATCH, true, seals, untilMs);
  }

  /** Names records that earlier cuts covered, and that the partition has not shown; else empty. */
  synchronized String missingRecords() {
    for (var each : all.entrySet()) {
      long offset = each.getValue().sealer().missingOffset();
      if (offset >= 0 && !each.getValue().due().canCut(next)) {
        return "the records before offset %d of partition %d".formatted(offset, each.getKey());
      }
    }
    return "";
  }

  void add(List<Fetches.Fetched> fetched, long nowMs) {
    change(() -> fetched.forEach(its -> partition(its.partition()).sealer().add(its, nowMs)));
  }

  /** Takes what a log's entries say of these partitions. */
  void addSeals(List<Integer> numbers, List<CutEntry> entries) {
    change(
        () -> {
          for (int number : numbers) {
            var seals = entries.stream().map(entry -> entry.sealOf(number));
            partition(number).sealer().add(seals.filter(Objects::nonNull).toList());
          }
        });
  }

  void fail(IOException cause) {
    change(() -> failure = failure == null ? cause : failure);
  }

  private void change(Runnable update) {
    boolean proposed;
    boolean wake;
    synchronized (this) {
      update.run();
      proposed = propose();
      wake = awaited && isReady();
      awaited &= !wake;
    }
    if (proposed) {
      listener.proposed();
    }
    if (wake) {
      listener.becameReady();
    }
  }

  /** Returns whether a seal waits to be stored. */
  private boolean propose() {
    for (Partition partition : all.values()) {
      Sealer sealer = partition.sealer();
      if (!storesSeals) {
        for (Seal seal; (seal = sealer.proposal(next)) != null; ) {
          sealer.add(List.of(seal));
        }
      } else if (sealer.needsSeal(next) && sealer.proposal(next) != null) {
        return true;
      }
    }
    return false;
  }

  private boolean isReady() {
    return failure != null || all.values().stream().allMatch(each -> each.due().canCut(next));
  }

  private Stream<Sealer> sealers(List<Integer> numbers) {
    return numbers.stream().map(number -> partition(number).sealer());
  }

  private Partition partition(int number) {
    return requireNonNull(all.get(number), "this reader does not have that partition");
  }
}
