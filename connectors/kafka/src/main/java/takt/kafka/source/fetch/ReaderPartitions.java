package takt.kafka.source.fetch;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Cut;
import takt.api.connector.Position;
import takt.kafka.source.cuts.CutEntry;
import takt.kafka.source.cuts.CutRules;
import takt.kafka.source.cuts.EarlyCut;
import takt.kafka.source.cuts.PartitionSealer;
import takt.kafka.source.cuts.Seal;

/**
 * What a reader holds of its partitions. Three threads share it: one fetches records, one stores
 * and fetches seals, and one cuts batches. Thread-safe.
 */
public final class ReaderPartitions {
  /** How much all partitions together fetch beyond the next batch. */
  private static final long PREFETCH_BYTES = 16 << 20;

  /**
   * How much of the values one reader keeps. A batch needs up to the cap of every partition, which
   * can be far more. Values beyond this are dropped, and fetched again when their batch is read.
   */
  public static final long USUAL_KEPT_BYTES =
      Math.max(
          2 * PREFETCH_BYTES,
          Runtime.getRuntime().maxMemory() / 8 / Runtime.getRuntime().availableProcessors());

  /** About what a record takes without its value. */
  private static final int BARE_RECORD_BYTES = 64;

  /** Hears of changes, outside the lock. */
  public interface Listener {
    /** The batch that was asked for can be cut now. */
    void becameReady();

    void proposed();

    void madeRoom();
  }

  /**
   * The seals that some partitions would like stored.
   *
   * @param batch the one that waits for a seal of these partitions, or {@link #NO_BATCH}
   * @param whole whether each partition for which it waits has a seal here, or has no room to get
   *     one
   * @param untilMs up to which the cap may end batches; see {@link PartitionSealer#cappedUntilMs}
   */
  public record Proposal(long batch, boolean whole, Map<Integer, Seal> seals, long untilMs) {
    public static final long NO_BATCH = Long.MAX_VALUE;
  }

  private final class Partition {
    final long firstOffset;
    final PartitionSealer sealer;
    final DueRecords due;

    /** Where its last cut ended. */
    Position at;

    /** Some records before this offset are held without their values. */
    long shedBefore;

    /** The next batch's records, if they are known before its seal is. */
    DueRecords.@Nullable Taken foreseen;

    /** The last cuts, until the seals have decided them. */
    final Deque<EarlyCut> early = new ArrayDeque<>();

    /** The next batch's cut, if that was made ahead to make room. */
    DueRecords.@Nullable Taken madeAhead;

    /** The highest time of a stored entry in its log. */
    long storedUntilMs = Long.MIN_VALUE;

    Partition(Position from) {
      firstOffset = from.offset();
      at = from;
      due = new DueRecords(rules);
      sealer = new PartitionSealer(from, rules, due);
    }

    /** The first batch that the seals have still to cut. */
    long openBatch() {
      return !early.isEmpty() ? early.getFirst().batch : madeAhead != null ? next + 1 : next;
    }

    boolean needsSeal() {
      return madeAhead == null && (sealer.needsSeal(openBatch()) || awaitsEntry());
    }

    /**
     * The cap can end a batch before its time, when a partition could still be added with records
     * of it. So such a batch waits for an entry of that time, which says that none was.
     */
    boolean canCut(long batch) {
      long untilMs = storesSeals ? storedUntilMs : countedUntilMs;
      return due.canCut(batch) && Math.max(untilMs, sealer.sealedMs()) >= rules.closeMs(batch);
    }

    /** Whether its next batch lacks only that entry. */
    boolean awaitsEntry() {
      return begun && due.canCut(openBatch()) && !canCut(openBatch());
    }

    @Nullable Seal proposal() {
      Seal seal = sealer.proposal(openBatch());
      return seal == null && awaitsEntry() && countedUntilMs >= rules.closeMs(openBatch())
          ? sealer.repeatedSeal()
          : seal;
    }

    /** See {@link Proposal#untilMs}. */
    long untilMs() {
      long closeMs = awaitsEntry() ? rules.closeMs(openBatch()) : 0;
      return Math.max(
          0, Math.min(countedUntilMs, Math.max(closeMs, sealer.cappedUntilMs(openBatch()))));
    }

    /** Whether the next batch needs more of it, or a seal. */
    boolean isWanting() {
      return madeAhead == null && !due.canCut(openBatch());
    }

    /** Whether it must let another partition have the room. */
    boolean isHeldBack() {
      return crowded
          && early.isEmpty()
          && sealer.heldRecords() >= shareRecords
          && (!filling.contains(this) || sealer.proposal(next) != null);
    }

    /** Keeps only where its next batch ends, if that is known and the records are many. */
    void cutAhead() {
      if (early.isEmpty()
          && foreseen == null
          && madeAhead == null
          && canCut(next)
          && due.recordsDueBy(next) >= shareRecords) {
        Cut cut = due.cut(next, at).cut();
        madeAhead = new DueRecords.Taken(List.of(), cut);
        shedBefore = Math.max(shedBefore, cut.end().offset());
      }
    }

    boolean isReady() {
      if (madeAhead != null) {
        return true;
      }
      if (foreseen == null && storesSeals && !follows && cutPartitions == 0) {
        foreseen = sealer.foresee(next, at, leastGraceMs);
      }
      return foreseen != null || canCut(next);
    }

    DueRecords.Taken cut(long batch) {
      DueRecords.Taken taken = foreseen;
      foreseen = null;
      if (madeAhead != null) {
        taken = madeAhead;
        madeAhead = null;
      } else if (taken == null || due.canCut(batch)) {
        taken = due.cut(batch, at);
      } else {
        early.add(new EarlyCut(batch, at, taken.cut()));
        taken = new DueRecords.Taken(taken.runs(), early.getLast().cut());
      }
      at = taken.cut().end();
      return taken;
    }

    void settle() {
      while (!early.isEmpty() && failure == null && due.canCut(early.getFirst().batch)) {
        try {
          early.getFirst().settle(due);
          early.removeFirst();
        } catch (IOException e) {
          failure = e;
        }
      }
    }
  }

  private final Map<Integer, Partition> all = new LinkedHashMap<>();
  private final CutRules rules;
  private final long shareBytes;
  private final long keptBytes;
  private final long shareRecords;
  private final boolean storesSeals;
  private final Listener listener;

  /** The batch that is cut next, and whether the engine waits to hear that it is ready. */
  private long next;

  private boolean awaited;

  /** How many partitions have been cut for that batch. */
  private int cutPartitions;

  /** Whether the engine has asked for a batch, so that {@link #next} is known. */
  private boolean begun;

  /** Whether the records alone, without their values, take {@link #keptBytes}. */
  private boolean crowded;

  /** Whether all partitions together hold {@link #PREFETCH_BYTES}. */
  private boolean isAheadInAll;

  /** The few partitions that may then fetch beyond their share, until their batch can be cut. */
  private List<Partition> filling = List.of();

  /** The shortest grace of this job and of all jobs whose seals it has read. */
  private long leastGraceMs;

  /** Up to this time the job is known to have read all partitions that there were. */
  private long countedUntilMs = Long.MAX_VALUE;

  /** Whether it proposes nothing, since another job has sealed all that it is asked for. */
  private boolean follows;

  private @Nullable IOException failure;

  /**
   * Holds nothing yet.
   *
   * @param storesSeals if false, a seal counts as soon as it is proposed
   * @param keptBytes see {@link #USUAL_KEPT_BYTES}
   */
  public ReaderPartitions(
      List<Position> from, CutRules rules, boolean storesSeals, Listener listener, long keptBytes) {
    this.keptBytes = keptBytes;
    this.rules = rules;
    this.storesSeals = storesSeals;
    this.listener = listener;
    for (Position at : from) {
      all.put(at.partition(), new Partition(at));
    }
    leastGraceMs = rules.graceMs();
    shareBytes = PREFETCH_BYTES / Math.max(1, from.size());
    shareRecords = Math.max(1, keptBytes / BARE_RECORD_BYTES / Math.max(1, from.size()));
  }

  /**
   * Makes it a shadow's. Its own seals could win against those with which the live job has begun a
   * batch.
   */
  public synchronized void takeOnlyStoredSeals() {
    follows = true;
  }

  /** Whether a shadow waits for seals, which no append of its own will make it look for. */
  public synchronized boolean awaitStoredSeals(List<Integer> numbers) {
    return follows && awaited && needSeals(numbers);
  }

  public boolean ready(long batch) {
    boolean ready;
    boolean proposed;
    synchronized (this) {
      begun = true;
      if (batch > next) {
        if (all.values().stream().anyMatch(partition -> partition.madeAhead != null)) {
          throw new IllegalStateException("batch " + next + " has records, and was skipped");
        }
        next = batch;
        cutPartitions = 0;
        all.values().forEach(partition -> partition.foreseen = null);
      }
      all.values().forEach(partition -> partition.sealer.cutFrom(batch));
      proposed = propose();
      makeRoom();
      ready = isReady();
      awaited = !ready;
      proposed |= follows && awaited;
    }
    if (proposed) {
      listener.proposed();
    }
    return ready;
  }

  public DueRecords.Taken cut(long batch, Position from) throws IOException {
    DueRecords.Taken taken;
    boolean wasFull;
    boolean proposed = false;
    synchronized (this) {
      if (failure != null) {
        throw failure;
      }
      wasFull = !hasRoom(from.partition());
      taken = partition(from.partition()).cut(batch);
      if (++cutPartitions == all.size()) {
        cutPartitions = 0;
        next = batch + 1;
        proposed = propose();
        makeRoom();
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
    long heldBytes = partition.sealer.heldBytes();
    return heldBytes < rules.capBytes()
        && !partition.isHeldBack()
        && ((heldBytes < shareBytes && !isAheadInAll) || partition.isWanting());
  }

  public Set<Integer> numbers() {
    return all.keySet();
  }

  public long firstOffset(int number) {
    return partition(number).firstOffset;
  }

  public synchronized boolean awaitsFirstBatch() {
    return all.values().stream().anyMatch(partition -> partition.sealer.awaitsFirstBatch());
  }

  public synchronized long sealsFromMs(List<Integer> numbers) {
    return sealers(numbers).mapToLong(PartitionSealer::sealsFromMs).min().orElseThrow();
  }

  public synchronized long sealedMs(List<Integer> numbers) {
    return sealers(numbers).mapToLong(PartitionSealer::sealedMs).min().orElseThrow();
  }

  public synchronized boolean haveRoomForSeals(List<Integer> numbers) {
    return sealers(numbers).allMatch(PartitionSealer::hasRoomForSeals);
  }

  public synchronized boolean needSeals(List<Integer> numbers) {
    return failure == null && numbers.stream().map(this::partition).anyMatch(Partition::needsSeal);
  }

  /** The earliest of a time, among these partitions. */
  synchronized long earliest(List<Cursor> cursors, ToLongFunction<PartitionSealer> timeMs) {
    long earliestMs = Long.MAX_VALUE;
    for (Cursor cursor : cursors) {
      earliestMs = Math.min(earliestMs, timeMs.applyAsLong(partition(cursor.partition).sealer));
    }
    return earliestMs;
  }

  synchronized long nextCloseMs(int number) {
    return partition(number).sealer.nextCloseMs();
  }

  /** When the first batch opens that neither a record nor a seal has closed. */
  synchronized long nextOpenMs(int number) {
    return nextCloseMs(number) - rules.intervalMs();
  }

  synchronized boolean isAnyBusy(List<Cursor> cursors) {
    return cursors.stream().anyMatch(cursor -> partition(cursor.partition).sealer.isBusy());
  }

  /** Those of the partitions in which a batch's grace is over, if they have no more records. */
  synchronized Set<Cursor> quietBy(List<Cursor> cursors, long nowMs) {
    Set<Cursor> quiet = new HashSet<>(cursors);
    quiet.removeIf(cursor -> partition(cursor.partition).sealer.nextQuietMs() > nowMs);
    return quiet;
  }

  public synchronized Proposal proposal(List<Integer> numbers) {
    if (follows) {
      return new Proposal(Proposal.NO_BATCH, true, Map.of(), 0);
    }
    long batch = Proposal.NO_BATCH;
    for (int number : numbers) {
      if (failure == null && partition(number).needsSeal()) {
        batch = Math.min(batch, partition(number).openBatch());
      }
    }
    Map<Integer, Seal> seals = new HashMap<>();
    long untilMs = 0;
    for (int number : numbers) {
      Partition partition = partition(number);
      Seal seal = partition.proposal();
      if (seal != null) {
        seals.put(number, seal);
      } else if (partition.openBatch() == batch
          && partition.needsSeal()
          && !partition.isHeldBack()) {
        return new Proposal(batch, false, Map.of(), 0);
      }
      untilMs = Math.max(untilMs, partition.untilMs());
    }
    for (int number : seals.keySet()) {
      partition(number).sealer.bind(partition(number).openBatch());
    }
    return new Proposal(batch, true, seals, untilMs);
  }

  /** The end of the first batch that the cap ends, and that no count of partitions covers. */
  public synchronized long uncountedCloseMs() {
    long closeMs = Long.MAX_VALUE;
    for (Partition partition : all.values()) {
      long itsMs = rules.closeMs(partition.openBatch());
      if (begun && partition.sealer.heldBytes() >= rules.capBytes() && itsMs > countedUntilMs) {
        closeMs = Math.min(closeMs, itsMs);
      }
    }
    return closeMs;
  }

  /** Hears that no partition had been added by this time. */
  public void countedUntil(long timeMs) {
    change(() -> countedUntilMs = timeMs);
  }

  public long graceMs() {
    return rules.graceMs();
  }

  /** Names records that earlier cuts covered, and that the partition has not shown; else empty. */
  public synchronized String missingRecords() {
    for (var each : all.entrySet()) {
      long offset = each.getValue().sealer.missingOffset();
      if (offset >= 0 && !each.getValue().due.canCut(each.getValue().openBatch())) {
        return "the records before offset %d of partition %d".formatted(offset, each.getKey());
      }
    }
    return "";
  }

  public void add(List<Fetches.Fetched> fetched, long nowMs) {
    change(
        () -> {
          long heldBytes = heldBytes();
          for (Fetches.Fetched each : fetched) {
            Partition partition = partition(each.partition());
            boolean sheds = heldBytes * each.expansion() >= keptBytes && !each.messages().isEmpty();
            partition.shedBefore = sheds ? each.endOffset() : partition.shedBefore;
            heldBytes -= partition.sealer.heldBytes();
            partition.sealer.add(sheds ? each.withoutValues() : each, nowMs);
            heldBytes += partition.sealer.heldBytes();
          }
        });
  }

  /** Whether the records of a cut that begins here all have their values. */
  public synchronized boolean hasValuesFrom(Position from) {
    return from.offset() >= partition(from.partition()).shedBefore;
  }

  /** Takes what a log's entries say of these partitions. */
  public void addSeals(List<Integer> numbers, List<CutEntry> entries) {
    change(
        () -> {
          long untilMs = entries.stream().mapToLong(CutEntry::untilMs).max().orElse(0);
          for (CutEntry entry : entries) {
            leastGraceMs = entry.isOffer() ? leastGraceMs : Math.min(leastGraceMs, entry.graceMs());
          }
          for (int number : numbers) {
            var seals = entries.stream().map(entry -> entry.sealOf(number));
            partition(number).sealer.add(seals.filter(Objects::nonNull).toList());
            partition(number).storedUntilMs = Math.max(partition(number).storedUntilMs, untilMs);
          }
        });
  }

  /** Hears of an entry that another process or attempt wrote. */
  public synchronized void sawForeign(List<Integer> numbers, CutEntry entry) {
    for (int number : numbers) {
      Seal seal = entry.sealOf(number);
      if (seal != null) {
        partition(number).sealer.rivalSealed(seal);
      }
    }
  }

  public void fail(IOException cause) {
    change(() -> failure = failure == null ? cause : failure);
  }

  private void change(Runnable update) {
    boolean proposed;
    boolean wake;
    synchronized (this) {
      update.run();
      settle();
      proposed = propose();
      makeRoom();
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

  private void settle() {
    all.values().forEach(Partition::settle);
    for (Partition partition : all.values()) {
      while (failure != null && !partition.early.isEmpty()) {
        partition.early.removeFirst().fail(failure);
      }
    }
  }

  /**
   * A batch needs up to the cap of every partition, which as tiny records is more than fits even
   * without values. The partitions are then cut a few at a time, and read again with their batch.
   */
  private void makeRoom() {
    if (begun && cutPartitions == 0 && holdsTooMany()) {
      all.values().forEach(Partition::cutAhead);
    }
    isAheadInAll = heldBytes() >= PREFETCH_BYTES;
    crowded = holdsTooMany();
    long fitting =
        keptBytes / BARE_RECORD_BYTES * CutRules.RECORD_OVERHEAD_BYTES / rules.capBytes();
    filling =
        crowded
            ? all.values().stream()
                .filter(Partition::isWanting)
                .sorted(Comparator.comparingLong(partition -> -partition.sealer.heldRecords()))
                .limit(Math.max(1, fitting))
                .toList()
            : List.of();
  }

  /** Whether the next batch waits for partitions that take turns. */
  public synchronized boolean takeTurns() {
    return !filling.isEmpty();
  }

  private boolean holdsTooMany() {
    return heldRecords() * BARE_RECORD_BYTES >= keptBytes;
  }

  private long heldBytes() {
    long bytes = 0;
    for (Partition partition : all.values()) {
      bytes += partition.sealer.heldBytes();
    }
    return bytes;
  }

  synchronized long heldRecords() {
    long records = 0;
    for (Partition partition : all.values()) {
      records += partition.sealer.heldRecords();
    }
    return records;
  }

  /** Returns whether a seal waits to be stored. */
  private boolean propose() {
    for (Partition partition : all.values()) {
      PartitionSealer sealer = partition.sealer;
      if (!storesSeals) {
        for (Seal seal; (seal = sealer.proposal(next)) != null; ) {
          sealer.add(List.of(seal));
        }
      } else if (partition.needsSeal() && (follows ? awaited : partition.proposal() != null)) {
        return true;
      }
    }
    return false;
  }

  private boolean isReady() {
    return failure != null || all.values().stream().allMatch(Partition::isReady);
  }

  private Stream<PartitionSealer> sealers(List<Integer> numbers) {
    return numbers.stream().map(number -> partition(number).sealer);
  }

  private Partition partition(int number) {
    return requireNonNull(all.get(number), "this reader does not have that partition");
  }
}
