package takt.runtime.shuffle;

import java.util.ArrayList;
import java.util.List;
import takt.runtime.JobFailedException;
import takt.runtime.Parcel;
import takt.runtime.codec.Words;

/** Opens a stage's parcels, and deals their records to its operators. A lane has one. */
public final class Inbox {
  private static final long MAX_BYTES = 8L << 30;

  private final Edge[] edges;
  private final Words words = new Words();
  private final List<Arrivals> arrivals = new ArrayList<>();
  private final ParcelFormat format = new ParcelFormat();
  private final OriginSorter sorter = new OriginSorter();

  public Inbox(Edge[] edges) {
    this.edges = edges;
  }

  /** Replaces the inbox's content. */
  public void load(List<Parcel> parcels, int stage, int operators) {
    reserve(parcels);
    while (arrivals.size() < operators) {
      arrivals.add(new Arrivals(words));
    }
    arrivals.forEach(Arrivals::clear);
    for (Parcel parcel : parcels) {
      int start = words.size;
      format.read(parcel.bytes(), words);
      deal(start, stage, operators);
    }
  }

  private void reserve(List<Parcel> parcels) {
    long bytes = 0;
    for (Parcel parcel : parcels) {
      bytes += (long) Long.BYTES * ParcelFormat.words(parcel.bytes());
    }
    if (bytes > MAX_BYTES) {
      throw new JobFailedException(
          "One batch sends %d bytes to one thread, and the limit is 8 GB. Use smaller batches."
              .formatted(bytes));
    }
    words.clearAndTrim();
    words.extend((int) (bytes / Long.BYTES));
    words.clear();
  }

  private void deal(int start, int stage, int operators) {
    long[] array = words.array;
    int end = words.size;
    for (int at = start; at < end; at += Envelope.words(array[at + 1])) {
      Edge edge = Envelope.check(array, at, end, edges);
      if (edge.stage() != stage || edge.operator() >= operators) {
        throw Envelope.damaged("a record for stage " + edge.stage() + " came to stage " + stage);
      }
      arrivals.get(edge.operator()).add(at, Envelope.partition(array[at + 1]), array[at]);
    }
  }

  /** An operator's records, in the order of their origins. */
  public Arrivals sorted(int operator) {
    Arrivals result = arrivals.get(operator);
    sorter.sort(result);
    return result;
  }
}
