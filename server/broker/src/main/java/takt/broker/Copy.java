package takt.broker;

import static java.util.Comparator.comparingLong;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * What one broker holds of a partition.
 *
 * @param topic the text of the file that names the topic's id
 * @param start no later than where the log was trimmed to
 * @param first where its oldest segment starts, or should
 * @param end the offset after its last record, or where that should be
 * @param held what passed the checks
 * @param lost what did not, as far as its epochs are known
 */
record Copy(
    String topic,
    long start,
    long first,
    long end,
    List<Span> held,
    List<Span> lost,
    RecordedLogEnd reach) {
  static Copy none(RecordedLogEnd reach) {
    return new Copy("", 0, 0, 0, List.of(), List.of(), reach);
  }

  /** Up to where this copy is known to have the other's records. */
  long agreement(Copy other) {
    boolean trivially = equals(other) || (first == end && end <= other.end);
    return trivially ? end : Span.agreement(spans(), other.spans());
  }

  /**
   * The offset at which two copies diverge, or {@link Long#MAX_VALUE} if one is a prefix of the
   * other.
   */
  long fork(Copy other) {
    return isStartOf(other) || other.isStartOf(this) ? Long.MAX_VALUE : agreement(other);
  }

  /**
   * Whether this copy is a prefix of the other. Only acknowledged records are trimmed, so nothing
   * before the other's first record can be on another branch.
   */
  private boolean isStartOf(Copy other) {
    return end <= other.end
        && (Span.lastEpoch(spans()) == Span.NO_EPOCH
            || end <= other.first
            || agreement(other) >= end);
  }

  /** This log, cut back or extended to another end. */
  Copy upTo(long to) {
    return new Copy(
        topic, start, Math.min(first, to), to, Span.upTo(held, to), Span.upTo(lost, to), reach);
  }

  /** This copy, with the epochs that others show its lost records to have had. */
  Copy informedBy(List<Copy> others) {
    if (lost.stream().noneMatch(span -> span.epoch() == Span.NO_EPOCH)) {
      return this;
    }
    List<Span> more = new ArrayList<>(lost);
    for (Copy other : others) {
      more.addAll(Span.upTo(other.spans(), Span.agreement(spans(), other.spans())));
    }
    return new Copy(topic, start, first, end, held, more, reach);
  }

  boolean knowsEpochAt(long offset) {
    return spans().stream().anyMatch(span -> span.holds(offset) && span.epoch() != Span.NO_EPOCH);
  }

  /** Where its lost end begins to have unknown epochs; its end if it does not. */
  long knownEnd() {
    long lastHeld = held.stream().mapToLong(Span::to).max().orElse(0);
    return lost.stream()
        .filter(span -> span.from() >= lastHeld && !knowsEpochAt(span.from()))
        .mapToLong(Span::from)
        .reduce(end, Math::min);
  }

  /** The records that this copy can supply for another log. */
  List<Span> heldOf(Copy other) {
    return Span.upTo(held, agreement(other));
  }

  /** The ranges of this log that none of the copies can supply, and that none has trimmed. */
  List<Span> gaps(List<Copy> copies) {
    List<Span> offered =
        copies.stream()
            .flatMap(copy -> copy.heldOf(this).stream())
            .sorted(comparingLong(Span::from))
            .toList();
    List<Span> gaps = new ArrayList<>();
    long next = copies.stream().mapToLong(Copy::start).reduce(first, Math::max);
    for (Span span : offered) {
      new Span(next, span.from(), Span.NO_EPOCH).addTo(gaps);
      next = Math.max(next, span.to());
    }
    new Span(next, end, Span.NO_EPOCH).addTo(gaps);
    return gaps;
  }

  List<Span> spans() {
    return lost.isEmpty() ? held : Stream.concat(held.stream(), lost.stream()).toList();
  }

  void write(DataOutputStream out) throws IOException {
    out.writeUTF(topic);
    out.writeLong(start);
    out.writeLong(first);
    out.writeLong(end);
    Span.write(held, out);
    Span.write(lost, out);
    reach.write(out);
  }

  static Copy read(DataInputStream in) throws IOException {
    return new Copy(
        in.readUTF(),
        in.readLong(),
        in.readLong(),
        in.readLong(),
        Span.read(in),
        Span.read(in),
        RecordedLogEnd.read(in));
  }
}
