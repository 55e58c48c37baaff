package takt.broker;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.KafkaException;

/** One copy's records from an offset up to another, in files on this disk, oldest first. */
record LogRange(long from, long to, List<Part> parts) {
  /** What counts of one file of batches. */
  record Part(Path file, long from, long to) {
    boolean holds(long offset) {
      return from <= offset && offset < to;
    }
  }

  /** Of a log's folder. */
  static LogRange of(Path log, long from, long to) throws IOException {
    List<Path> segments = KafkaSegment.list(log);
    List<Part> parts = new ArrayList<>();
    for (int index = 0; index < segments.size(); index++) {
      long end =
          index + 1 < segments.size() ? KafkaSegment.baseOffset(segments.get(index + 1)) : to;
      parts.add(new Part(segments.get(index), KafkaSegment.baseOffset(segments.get(index)), end));
    }
    return new LogRange(0, to, parts).startingAt(from);
  }

  /** Empty if it ends before that. */
  LogRange startingAt(long offset) {
    long first = Math.min(to, Math.max(from, offset));
    return new LogRange(
        first,
        to,
        parts.stream()
            .filter(part -> part.to > first)
            .map(part -> new Part(part.file, Math.max(part.from, first), part.to))
            .toList());
  }

  /** With what another copy has beyond its end, as a follower would take it. */
  LogRange continuedBy(LogRange other) {
    return new LogRange(
        from,
        Math.max(to, other.to),
        Stream.concat(parts.stream(), other.startingAt(to).parts.stream()).toList());
  }

  long countRecords() throws IOException {
    try (NewestFirst records = new NewestFirst(this)) {
      long count = 0;
      while (records.next() != null) {
        count++;
      }
      return count;
    }
  }

  /** Whether it has a sound record at every offset, so that compaction has taken nothing. */
  boolean isDense() throws IOException {
    try (NewestFirst records = new NewestFirst(this)) {
      for (long offset = to - 1; offset >= from; offset--) {
        NewestFirst.Entry entry = records.next();
        if (entry == null || entry.record().offset() != offset) {
          return false;
        }
      }
      return true;
    } catch (KafkaException damaged) {
      return false;
    }
  }
}
