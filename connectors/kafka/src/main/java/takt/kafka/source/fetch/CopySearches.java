package takt.kafka.source.fetch;

import static java.util.Comparator.comparingLong;

import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.Node;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.kafka.BrokerRequests;

/**
 * Chooses the copy of a partition that each cursor reads: the usual one, and after a flaw the
 * others in turn, until one is sound. For one thread.
 */
final class CopySearches {
  private static final Logger LOG = LoggerFactory.getLogger(CopySearches.class);
  private static final Duration WARN_EVERY = Duration.ofSeconds(10);

  /** The search for a sound copy of one offset. */
  private static final class Search {
    /** By broker. */
    final Map<Integer, Cursor.Flaw> flaws = new TreeMap<>();

    int turn;
    long turnSinceNanos;
    String reason = "";
  }

  private final BrokerRequests wire;
  private final Fetches.Subject subject;
  private final OverduePartitions delays;
  private final Map<Cursor, Search> searches = new HashMap<>();
  private long warnedNanos = System.nanoTime() - WARN_EVERY.toNanos();

  /** Null until a cursor that accepts gaps has met several copies. */
  private @Nullable Boolean isCompacted;

  CopySearches(BrokerRequests wire, Fetches.Subject subject, OverduePartitions delays) {
    this.wire = wire;
    this.subject = subject;
    this.delays = delays;
  }

  /** Turns to the next copy. Returns false, and does nothing, if the cursor has met no flaw. */
  boolean maybeTurn(Cursor cursor) {
    Search search = searches.get(cursor);
    if (search != null) {
      nextCopy(cursor, search);
    }
    return search != null;
  }

  /** Hears that a copy has served the cursor. */
  void end(Cursor cursor) {
    searches.remove(cursor);
  }

  /** The broker to fetch from now. */
  @Nullable Node brokerFor(Cursor cursor) throws IOException {
    if (isCompacted == null && cursor.gaps && wire.copies(cursor.partition).size() > 1) {
      isCompacted = subject.isCompacted();
    }
    Search search = searches.get(cursor);
    List<Node> copies = search == null ? List.of() : wire.copies(cursor.partition);
    if (search == null || copies.isEmpty()) {
      return goesByLeader() ? wire.leader(cursor.partition) : Fetches.usualBroker(wire, cursor);
    }
    Node copy = copies.get(search.turn % copies.size());
    if (copy.isEmpty()
        || (System.nanoTime() - search.turnSinceNanos > wire.timeoutMs() * 1_000_000L
            && !wire.isExcused(copy))) {
      nextCopy(cursor, search);
    }
    return copies.get(search.turn % copies.size());
  }

  /**
   * The copies that may have the records of an accepted gap. It is empty once most copies, and all
   * that are in sync, have shown that they cannot give them. So a broker that is down stops no job.
   */
  List<Node> copiesToAsk(Cursor cursor, Cursor.Gap gap) {
    if (goesByLeader()) {
      return List.of();
    }
    Search search = searches.get(cursor);
    List<Node> copies = wire.copies(cursor.partition);
    List<Node> unheard =
        copies.stream()
            .filter(copy -> !cursor.gapsByCopy.lacks(copy.id(), gap))
            .filter(copy -> search == null || !search.flaws.containsKey(copy.id()))
            .toList();
    List<Node> outOfSync = wire.copiesOutOfSync(cursor.partition);
    List<Node> inSync = unheard.stream().filter(copy -> !outOfSync.contains(copy)).toList();
    return inSync.isEmpty() && 2 * unheard.size() >= copies.size() ? unheard : inSync;
  }

  /**
   * Notes a flaw and turns to another copy. Only a flaw in all copies is final, since a broker that
   * is cut off answers from what it last knew.
   */
  void flawed(Cursor cursor, Node broker, Cursor.Flaw flaw) throws IOException {
    String said = describe(broker.id(), flaw);
    if (flaw.gap != null && !flaw.certain) {
      askAbout(cursor, broker, flaw.gap, said);
      return;
    }
    cursor.doubt();
    Search search = searches.computeIfAbsent(cursor, unused -> new Search());
    if (flaw.certain) {
      search.flaws.put(broker.id(), flaw);
    }
    List<Node> copies = wire.copies(cursor.partition);
    if (!copies.isEmpty() && copies.stream().allMatch(at -> search.flaws.containsKey(at.id()))) {
      throw verdict(cursor, search.flaws);
    }
    search.reason =
        "a sound copy of partition %d of %s, since %s".formatted(cursor.partition, wire, said);
    if (System.nanoTime() - warnedNanos >= WARN_EVERY.toNanos()) {
      warnedNanos = System.nanoTime();
      LOG.warn("Looking for {}", search.reason);
    }
    search.turn = Math.max(0, copies.indexOf(broker));
    nextCopy(cursor, search);
  }

  /**
   * Each copy is compacted by itself. One that was away may have missed a tombstone or a marker for
   * good, so what only it has may be deleted or aborted.
   */
  private boolean goesByLeader() {
    return Boolean.TRUE.equals(isCompacted);
  }

  /** Turns to a copy that may have what this one lacks. That is routine, so it needs no pause. */
  private void askAbout(Cursor cursor, Node broker, Cursor.Gap gap, String said) {
    Search search = searches.computeIfAbsent(cursor, unused -> new Search());
    search.reason =
        "the other copies of partition %d of %s, since %s".formatted(cursor.partition, wire, said);
    search.turnSinceNanos = System.nanoTime();
    List<Node> copies = wire.copies(cursor.partition);
    int last = copies.indexOf(broker);
    // In a circle, so that a copy that is silent does not hide one that has the records.
    search.turn =
        copiesToAsk(cursor, gap).stream()
            .mapToInt(copies::indexOf)
            .map(index -> index > last ? index : index + copies.size())
            .min()
            .orElse(0);
    delays.postpone(cursor.partition, search.reason);
  }

  private IOException verdict(Cursor cursor, Map<Integer, Cursor.Flaw> flaws) throws IOException {
    String said =
        flaws.entrySet().stream()
            .map(each -> describe(each.getKey(), each.getValue()))
            .collect(Collectors.joining(", "));
    List<Cursor.Gap> gaps =
        flaws.values().stream().flatMap(flaw -> Stream.ofNullable(flaw.gap)).toList();
    // Each copy is compacted by itself, so their gaps may end at different offsets.
    return gaps.size() < flaws.size()
        ? subject.unreadable(cursor.partition, cursor.offset(), said)
        : subject.gapped(
            cursor.partition, Collections.min(gaps, comparingLong(Cursor.Gap::last)), said);
  }

  private static String describe(int broker, Cursor.Flaw flaw) {
    return "the copy on broker %d %s".formatted(broker, flaw.getMessage());
  }

  private void nextCopy(Cursor cursor, Search search) {
    search.turn++;
    search.turnSinceNanos = System.nanoTime();
    delays.failed(cursor.partition, search.reason);
  }
}
