package takt.broker;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** The offsets from one up to another, which the leader of one epoch wrote. */
record Span(long from, long to, int epoch) {
  static final int NO_EPOCH = -1;

  boolean holds(long offset) {
    return from <= offset && offset < to;
  }

  /** What some spans have before an offset. */
  static List<Span> upTo(List<Span> spans, long end) {
    return spans.stream()
        .filter(span -> span.from < end)
        .map(span -> new Span(span.from, Math.min(span.to, end), span.epoch))
        .toList();
  }

  /** Appends this to a list, as part of its last span if it can be. */
  void addTo(List<Span> spans) {
    Span last = spans.isEmpty() ? null : spans.get(spans.size() - 1);
    if (last != null && last.to == from && (last.epoch == epoch || epoch == NO_EPOCH)) {
      spans.set(spans.size() - 1, new Span(last.from, to, last.epoch));
    } else if (from < to) {
      spans.add(this);
    }
  }

  /**
   * Up to where two logs are known to be the same. An epoch has one writer, and a follower takes
   * its records only on top of all that it had before them.
   */
  static long agreement(List<Span> one, List<Span> other) {
    long agreed = 0;
    for (Span ours : one) {
      for (Span theirs : other) {
        if (ours.epoch == theirs.epoch && ours.epoch != NO_EPOCH) {
          agreed = Math.max(agreed, Math.min(ours.to, theirs.to));
        }
      }
    }
    return agreed;
  }

  static int lastEpoch(List<Span> spans) {
    return spans.stream().mapToInt(Span::epoch).max().orElse(NO_EPOCH);
  }

  static void write(List<Span> spans, DataOutputStream out) throws IOException {
    out.writeInt(spans.size());
    for (Span span : spans) {
      out.writeLong(span.from);
      out.writeLong(span.to);
      out.writeInt(span.epoch);
    }
  }

  static List<Span> read(DataInputStream in) throws IOException {
    List<Span> spans = new ArrayList<>();
    for (int left = in.readInt(); left > 0; left--) {
      spans.add(new Span(in.readLong(), in.readLong(), in.readInt()));
    }
    return spans;
  }

  @Override
  public String toString() {
    return "the offsets " + from + " to " + (to - 1);
  }
}
