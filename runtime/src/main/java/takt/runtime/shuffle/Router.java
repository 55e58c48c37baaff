package takt.runtime.shuffle;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayList;
import java.util.List;
import takt.runtime.Parcel;
import takt.runtime.Routing;
import takt.runtime.codec.Buckets;
import takt.runtime.codec.Hashes;
import takt.runtime.codec.Type;
import takt.runtime.codec.WordLoops;
import takt.runtime.codec.Words;

/**
 * Sorts records by the lane that they go to. The parcels of one call are slices of one buffer, and
 * the work does not grow with the number of lanes that get nothing.
 */
public final class Router {
  private final Edge[] edges;
  private final ByteBufAllocator allocator;
  private final ParcelWriter writer = new ParcelWriter();
  private final ParcelReader reader = new ParcelReader();
  private final Words rerouted = new Words();
  private final Buckets byLane = new Buckets();

  // For each record. A lane is one higher here, so that NOWHERE needs no branch.
  private int[] starts = {};
  private int[] lanes = {};
  private long[] hashes = {};

  private int count;
  private boolean inOrder;

  public Router(Edge[] edges, ByteBufAllocator allocator) {
    this.edges = edges;
    this.allocator = allocator;
  }

  /** Does {@link takt.runtime.Lane#reroute}. */
  public List<Parcel> reroute(Parcel kept, Routing routing) {
    Words records = rerouted;
    records.clearAndTrim();
    reader.open(kept.bytes());
    reader.read(records);
    for (int at = 0; at < records.size; at += Envelope.words(records.array[at + 1])) {
      Envelope.check(records.array, at, records.size, edges);
    }
    List<Parcel> parcels = new ArrayList<>();
    route(records, routing, parcels);
    return parcels;
  }

  /** Adds parcels to the list, and returns the digest of all records, wherever they go. */
  public long route(Words records, Routing routing, List<Parcel> into) {
    if (records.size == 0) {
      return 0;
    }
    prepare(records.size);
    long[] words = records.array;
    count = 0;
    inOrder = true;
    int commonLength = Envelope.words(words[1]);
    for (int at = 0; at < records.size; ) {
      commonLength = Envelope.words(words[at + 1]) == commonLength ? commonLength : 0;
      at = tightAddAlike(words, at, records.size);
    }
    tightFindLanes(routing.laneOfGroup());
    long digest = WordLoops.of(commonLength).tightSum(hashes, words, starts, count, records.size);
    byLane.sort(lanes, starts, count, routing.lanes() + 1);
    writer.begin(records.size, byLane.size(), commonLength, inOrder);
    cut(words, into);
    return digest;
  }

  private void prepare(int words) {
    int mostRecords = words / (Envelope.HEADER_WORDS + 1);
    if (starts.length < mostRecords) {
      starts = new int[mostRecords + mostRecords / 2];
      lanes = new int[starts.length];
      hashes = new long[starts.length];
    }
  }

  /** Notes a record, and those after it whose keys lie alike. Returns where the next one starts. */
  private int tightAddAlike(long[] words, int start, int end) {
    long header = words[start + 1];
    Edge edge = edges[Envelope.edge(header)];
    int length = Envelope.words(header);
    int key = edge.keyAt(start, header) - start;
    int keyWords = edge.keyWords(words, start + key);
    int last = edge.fixedKeyWords() == Type.VARIABLE ? start : end - length;
    int index = count;
    int before = index == 0 ? start : starts[index - 1];
    int at = start;
    do {
      if (Origin.isBelow(words, at, before)) {
        inOrder = false;
      }
      hashes[index] = Hashes.ofKey(words, at + key, keyWords);
      starts[index++] = at;
      before = at;
      at += length;
    } while (at <= last && Envelope.isAlike(words[at + 1], header));
    count = index;
    return at;
  }

  private void tightFindLanes(int[] laneOfGroup) {
    for (int i = 0; i < count; i++) {
      lanes[i] = laneOfGroup[Hashes.group(hashes[i], laneOfGroup.length)] + 1;
    }
  }

  private void cut(long[] words, List<Parcel> into) {
    int first = 1 - Math.min(1, byLane.key(0));
    int[] ends = new int[byLane.size() + 1];
    for (int i = first; i < byLane.size(); i++) {
      ends[i + 1] = writer.write(words, byLane.numbers(), byLane.start(i), byLane.end(i));
    }
    ByteBuf all = allocator.buffer(ends[byLane.size()], ends[byLane.size()]);
    writer.copyTo(all);
    for (int i = first; i < byLane.size(); i++) {
      into.add(new Parcel(byLane.key(i) - 1, all.slice(ends[i], ends[i + 1] - ends[i]).retain()));
    }
    all.release();
  }
}
