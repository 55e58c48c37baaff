package takt.kafka.source.cuts;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import takt.api.connector.InputLostException;
import takt.kafka.source.ends.ClockCheck;
import takt.kafka.source.fetch.ReaderPartitions;

/**
 * One partition of the topic of cuts, as the readers of one attempt in one process see it. It
 * gathers their proposals into entries, and hands them the stored seals. No I/O. For one thread.
 */
public final class CutLog {
  /**
   * What the readers say of their job in each entry.
   *
   * @param partitions how many of the input's partitions the job reads. An entry seals all later
   *     ones.
   * @param exact false if the readers cannot tell, and give all that the topic has
   * @param acceptsLoss whether it goes on where earlier jobs' cuts are lost
   */
  public record Writer(
      TopicOrigin origin, IntSupplier partitions, boolean exact, boolean acceptsLoss) {}

  /** A reader, and those of its partitions whose seals are in this log. */
  private record Member(ReaderPartitions held, List<Integer> numbers) {}

  public final int number;
  private final int logs;
  private final Writer writer;
  private final List<Member> members = new ArrayList<>();
  private boolean outgrown;
  private long storedMs;

  /** The last entry that was sent, until it has been seen in the log. */
  private @Nullable CutEntry sent;

  private CutLog(int number, int logs, Writer writer) {
    this.number = number;
    this.logs = logs;
    this.writer = writer;
  }

  /** The logs that these readers need, in a topic that has so many. */
  public static List<CutLog> of(List<ReaderPartitions> readers, int logs, Writer writer) {
    Map<Integer, CutLog> needed = new HashMap<>();
    for (ReaderPartitions held : readers) {
      held.numbers().stream()
          .collect(Collectors.groupingBy(partition -> partition % logs))
          .forEach(
              (number, numbers) ->
                  needed
                      .computeIfAbsent(number, unused -> new CutLog(number, logs, writer))
                      .members
                      .add(new Member(held, numbers)));
    }
    return List.copyOf(needed.values());
  }

  /** Entries with an earlier timestamp say nothing to these readers. */
  long fromMs() {
    return members.stream().mapToLong(its -> its.held.sealsFromMs(its.numbers)).min().orElse(0);
  }

  /** How far these readers and the stored seals have come. */
  long sealedMs() {
    return members.stream().mapToLong(its -> its.held.sealedMs(its.numbers)).min().orElse(0);
  }

  /** Whether an entry's seals lie far beyond all that these readers have seen stored. */
  boolean leaps(CutEntry entry) {
    return entry.latestMs() - storedMs > ClockCheck.TOLERANCE_MS;
  }

  /**
   * Whether another job has begun to seal partitions that this job does not read yet. Its batches
   * would lack their records, so it takes no more seals until it has started over with them.
   */
  boolean isOutgrown() {
    return outgrown;
  }

  /**
   * Whether to read more of the log: all its partitions have room for seals, or one needs a seal.
   * Those for one partition cannot be read without those for the others.
   */
  boolean wantsSeals() {
    return members.stream().allMatch(its -> its.held.haveRoomForSeals(its.numbers))
        || members.stream().anyMatch(its -> its.held.needSeals(its.numbers));
  }

  /**
   * Whether to read on although nothing is appended; see {@link ReaderPartitions#awaitStoredSeals}.
   */
  boolean awaitsStoredSeals() {
    return members.stream().anyMatch(its -> its.held.awaitStoredSeals(its.numbers));
  }

  /**
   * The entry to append now, if any. There is none until it would have a seal for every partition
   * that holds up the earliest batch, so that a batch takes one append.
   */
  public @Nullable CutEntry proposal() {
    List<ReaderPartitions.Proposal> all =
        members.stream().map(its -> its.held.proposal(its.numbers)).toList();
    long batch = all.stream().mapToLong(ReaderPartitions.Proposal::batch).min().orElseThrow();
    if (batch == ReaderPartitions.Proposal.NO_BATCH
        || all.stream().anyMatch(its -> its.batch() == batch && !its.whole())) {
      return null;
    }
    Map<Integer, Seal> seals = new HashMap<>();
    all.forEach(its -> seals.putAll(its.seals()));
    if (seals.isEmpty()) {
      return null;
    }
    int partitions = Math.max(writer.partitions().getAsInt(), Collections.max(seals.keySet()) + 1);
    long untilMs = all.stream().mapToLong(ReaderPartitions.Proposal::untilMs).max().orElseThrow();
    return new CutEntry(
        writer.origin(), logs, partitions, seals, untilMs, members.get(0).held.graceMs());
  }

  void sends(CutEntry entry) {
    sent = entry;
  }

  /** Takes entries in the order in which they are stored. */
  public void add(List<CutEntry> entries) throws IOException {
    List<CutEntry> usable = new ArrayList<>();
    for (CutEntry entry : entries) {
      if (!entry.isOffer() && entry.logs() != logs) {
        throw new IOException(
            "the topic of cuts has %d partitions, but was written with %d. Delete it, and reconnect its jobs with accept=%s"
                .formatted(logs, entry.logs(), LostCuts.RISK));
      }
      if (entry.isOffer() && !writer.acceptsLoss()) {
        requireNoLoss(entry);
      }
      if (entry.equals(sent)) {
        sent = null;
      } else {
        members.forEach(its -> its.held.sawForeign(its.numbers, entry));
      }
      outgrown |= writer.exact() && entry.partitions() > writer.partitions().getAsInt();
      if (!outgrown) {
        usable.add(entry);
        storedMs = Math.max(storedMs, entry.latestMs());
      }
    }
    members.forEach(its -> its.held.addSeals(its.numbers, usable));
  }

  private void requireNoLoss(CutEntry offer) throws InputLostException {
    for (Member member : members) {
      for (int partition : member.numbers) {
        long from = member.held.firstOffset(partition);
        if (from < offer.lostBefore(partition)) {
          throw new InputLostException(
              LostCuts.explain(partition, from, offer.lostBefore(partition), LostCuts.BEFORE_TOPIC)
                  + " To go on all the same, give 'takt reconnect' its source's address with accept="
                  + LostCuts.RISK
                  + ", and resume it.");
        }
      }
    }
  }
}
