package takt.broker;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;

/**
 * What one broker holds of a partition.
 *
 * @param topic the text of the file that names the topic's id
 * @param start no later than where the log was trimmed to
 * @param first where its oldest segment starts
 * @param held what passed the checks
 * @param lost what did not, as far as its epochs are known
 * @param roles with the epoch of its last record counted as led
 */
record Copy(
    String topic, long start, long first, long end, List<Span> held, List<Span> lost, Roles roles) {
  static final Copy NONE = new Copy("", 0, 0, 0, List.of(), List.of(), Roles.NONE);

  /** Up to where this copy is known to have the other's records. */
  long agreement(Copy other) {
    boolean trivially = equals(other) || (first == end && end <= other.end);
    return trivially ? end : Span.agreement(spans(), other.spans());
  }

  /** Where two copies part, or the highest offset if one is a start of the other. */
  long fork(Copy other) {
    return isStartOf(other) || other.isStartOf(this) ? Long.MAX_VALUE : agreement(other);
  }

  /** Only acknowledged records are trimmed, so nothing before them can be on another branch. */
  private boolean isStartOf(Copy other) {
    return end <= other.end
        && (Span.lastEpoch(held) == Span.NO_EPOCH || end <= other.first || agreement(other) >= end);
  }

  List<Span> spans() {
    return Stream.concat(held.stream(), lost.stream()).toList();
  }

  void write(DataOutputStream out) throws IOException {
    out.writeUTF(topic);
    out.writeLong(start);
    out.writeLong(first);
    out.writeLong(end);
    Span.write(held, out);
    Span.write(lost, out);
    out.writeInt(roles.led());
    out.writeInt(roles.followed());
  }

  static Copy read(DataInputStream in) throws IOException {
    return new Copy(
        in.readUTF(),
        in.readLong(),
        in.readLong(),
        in.readLong(),
        Span.read(in),
        Span.read(in),
        new Roles(in.readInt(), in.readInt()));
  }
}
