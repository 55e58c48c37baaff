package takt.broker;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import takt.broker.Seals.Seal;

/** Finds out what the folder of one partition holds. Only {@link #prepare} changes anything. */
final class FolderSurvey {
  static final String TOPIC_ID = "partition.metadata";

  /**
   * A segment without damage.
   *
   * @param seal would describe it, were it closed
   */
  record Sound(Path path, Seal seal) {}

  private final Path log;
  private final Epochs epochs;
  private final Seals seals;
  private final List<Path> segments;
  private final NavigableMap<Long, Sound> sound = new TreeMap<>();
  private final List<Span> held = new ArrayList<>();
  private final NavigableSet<Long> gone = new TreeSet<>();
  private final Copy copy;
  private final StartReads startReads;

  /** The segments with gaps that are not listed. */
  private final Set<Path> unlisted = new HashSet<>();

  /**
   * Reads every segment that no seal vouches for.
   *
   * @param thinned whether compaction may have left gaps between segments
   * @param distrusted segments whose seals do not count
   * @param trimmedTo by Kafka's checkpoint
   */
  FolderSurvey(
      Path log, boolean thinned, Set<Path> distrusted, long trimmedTo, RecordedLogEnd reach)
      throws IOException {
    this.log = log;
    epochs = new Epochs(log);
    startReads = new StartReads(log);
    seals = Seals.read(log);
    segments = KafkaSegment.list(log);
    findGone();
    for (int index = 0; index < segments.size(); index++) {
      Path path = segments.get(index);
      boolean closed = index + 1 < segments.size();
      long next = closed ? KafkaSegment.baseOffset(segments.get(index + 1)) : KafkaSegment.OPEN;
      read(path, next, thinned, distrusted.contains(path));
    }
    long first = segments.isEmpty() ? 0 : KafkaSegment.baseOffset(segments.get(0));
    long end = segments.isEmpty() ? 0 : KafkaSegment.baseOffset(segments.get(segments.size() - 1));
    end = Math.max(end, held.isEmpty() ? 0 : held.get(held.size() - 1).to());
    // Kafka deletes what lies before a log's start, so two files must agree that it has moved.
    long start = Math.min(end, Math.min(epochs.start(), Math.max(first, trimmedTo)));
    if (first == end && epochs.at(end) == Span.NO_EPOCH && trimmedTo >= end) {
      start = end;
    }
    List<Span> lostEnd = lostEnd(end, reach);
    long heldTo = end;
    end = lostEnd.isEmpty() ? end : reach.end();
    start = Math.max(start, Math.min(reach.start(), end));
    if (reach.end() >= 0) {
      first = segments.isEmpty() ? start : Math.min(first, start);
    }
    List<Span> lost = lost(start, heldTo);
    lost.addAll(lostEnd);
    String topic = SmallFiles.text(log.resolve(TOPIC_ID));
    topic = topic.substring(0, Math.min(topic.length(), 100));
    copy = new Copy(topic, start, first, end, held, lost, reach);
  }

  Copy copy() {
    return copy;
  }

  /** By base offset. */
  NavigableMap<Long, Sound> sound() {
    return sound;
  }

  /** See {@link StartReads#damaged}. It may take long, so no other broker waits for it. */
  Set<Path> damageInKafkasWay(NavigableMap<Long, Sound> kept, long start) throws IOException {
    return startReads.damaged(kept, start);
  }

  boolean isWhole() {
    return sound.size() == segments.size() && copy.lost().isEmpty();
  }

  /**
   * Prepares an undamaged log for Kafka, which trusts its files. Those that describe the segments
   * are written anew. Indexes that no seal covers are deleted, so that Kafka makes them again.
   */
  void prepare(String topic, long start) throws IOException {
    NavigableMap<Long, Seal> closed = new TreeMap<>();
    GapWriter.clear(log, segments);
    for (var each : sound.entrySet()) {
      Seal seal = each.getValue().seal;
      if (seal.indexes() == Seal.DERIVED) {
        Indexes.delete(each.getValue().path);
      }
      Path path = each.getValue().path;
      Long next = sound.higherKey(each.getKey());
      if (next != null) {
        closed.put(each.getKey(), seal);
        // A rebuild may have put a segment into this one's last gap.
        GapList.cut(path, next);
      }
      if (unlisted.contains(path)) {
        GapWriter.draftAsFound(path, next == null ? KafkaSegment.OPEN : next).install();
      }
    }
    // After a crash the newest segment may be only in the page cache, and the ledger is about to
    // say that it is synced.
    if (!segments.isEmpty()) {
      SmallFiles.sync(segments.get(segments.size() - 1));
    }
    new Seals(closed).write(log);
    SmallFiles.write(log.resolve(TOPIC_ID), topic);
    Epochs.write(log, Math.max(start, copy.first()), held);
  }

  private void read(Path path, long next, boolean thinned, boolean distrusted) throws IOException {
    long base = KafkaSegment.baseOffset(path);
    long sizeBytes = Files.size(path);
    Seal seal = seals.bySegment().get(base);
    if (seal != null && (seal.sizeBytes() != sizeBytes || seal.to() > next)) {
      seal = null;
    }
    boolean vouched =
        seal != null
            && next != KafkaSegment.OPEN
            && !distrusted
            && seal.indexes() == Indexes.checksum(path);
    KafkaSegment.Scan scan = vouched ? null : KafkaSegment.scan(path, next, epochs);
    List<Span> spans = new ArrayList<>();
    if (scan != null) {
      spans.addAll(scan.spans());
      if (scan.unlisted()) {
        unlisted.add(path);
      }
    } else if (seal != null) {
      spans.addAll(seal.spans());
    }
    if (scan == null || scan.whole()) {
      long last = spans.isEmpty() ? base : spans.get(spans.size() - 1).to();
      long to = last;
      if (next != KafkaSegment.OPEN && seal != null && seal.to() == next) {
        to = next;
      } else if (next != KafkaSegment.OPEN && thinned && Indexes.lastTimedOffset(path) < last) {
        Long missing = gone.higher(base);
        to = Math.max(last, missing == null ? next : Math.min(next, missing));
      }
      new Span(last, to, Span.NO_EPOCH).addTo(spans);
      long indexes = vouched && seal != null ? seal.indexes() : Seal.DERIVED;
      sound.put(base, new Sound(path, new Seal(sizeBytes, to, indexes, spans)));
    }
    spans.forEach(span -> span.addTo(held));
  }

  /** Kafka renames the segments that it drops, and deletes them only a minute later. */
  private void findGone() throws IOException {
    gone.addAll(seals.bySegment().keySet());
    SmallFiles.list(log, "\\d{20}\\.index")
        .forEach(index -> gone.add(KafkaSegment.baseOffset(index)));
    SmallFiles.list(log, "\\d{20}\\.log(\\.deleted)?")
        .forEach(segment -> gone.remove(KafkaSegment.baseOffset(segment)));
  }

  /**
   * The records that the ledger lists beyond the files' end. There are none if a running broker has
   * gone on to another branch since its ledger was read.
   */
  private List<Span> lostEnd(long end, RecordedLogEnd reach) {
    long last = reach.end() - 1;
    if (last < end || Span.lastEpoch(held) > Math.max(reach.lastEpoch(), reach.matched())) {
      return List.of();
    }
    if (epochs.at(last) == reach.lastEpoch()) {
      return epochs.between(end, reach.end());
    }
    return List.of(
        new Span(end, last, Span.NO_EPOCH), new Span(last, reach.end(), reach.lastEpoch()));
  }

  private List<Span> lost(long start, long end) {
    List<Span> lost = new ArrayList<>();
    long next = start;
    for (Span span : held) {
      lost.addAll(epochs.between(next, span.from()));
      next = Math.max(next, span.to());
    }
    lost.addAll(epochs.between(next, end));
    return lost;
  }
}
