package takt.runtime.shuffle;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import takt.runtime.Parcel;
import takt.runtime.Routing;
import takt.runtime.codec.Hashes;
import takt.runtime.codec.Words;

/**
 * Sorts records by the lane that they go to. The parcels of one call are slices of one buffer, and
 * the work does not grow with the number of lanes that get nothing.
 */
public final class Router {
  private final Edge[] edges;
  private final ByteBufAllocator allocator;
  private final ParcelWriter writer = new ParcelWriter();
  private int[] startsByLane = {};
  private int[] laneOfRecord = {};

  /** First a lane's records, then the place of its next one. All zero between calls. */
  private int[] cursors = {};

  private int[] lanesUsed = {};

  public Router(Edge[] edges, ByteBufAllocator allocator) {
    this.edges = edges;
    this.allocator = allocator;
  }

  /** Does {@link takt.runtime.Program#reroute}. */
  public List<Parcel> reroute(Parcel kept, Routing routing) {
    Words records = new Words();
    ParcelReader reader = new ParcelReader();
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
    prepare(records.size, routing.lanes());
    long[] words = records.array;
    int[] laneOfGroup = routing.laneOfGroup();
    long digest = 0;
    int used = 0;
    int count = 0;
    int firstLength = records.size == 0 ? 0 : Envelope.words(words[1]);
    int unlike = 0;
    boolean inOrder = true;
    int before = 0;
    for (int at = 0; at < records.size; ) {
      long header = words[at + 1];
      int length = Envelope.words(header);
      Edge edge = edges[Envelope.edge(header)];
      int key = edge.keyAt(at, header);
      long hash = Hashes.ofKey(words, key, edge.keyWords(words, key));
      int lane = laneOfGroup[Hashes.group(hash, laneOfGroup.length)];
      laneOfRecord[count++] = lane;
      if (lane != Routing.NOWHERE) {
        if (cursors[lane] == 0) {
          lanesUsed[used++] = lane;
        }
        cursors[lane]++;
      }
      unlike |= length ^ firstLength;
      inOrder &= !isBelow(words, at, before);
      before = at;
      digest += Hashes.of(hash, words, at, length);
      at += length;
    }
    if (used > 0) {
      int commonLength = unlike == 0 ? firstLength : 0;
      scatter(words, count, used, commonLength);
      writer.begin(records.size, used, commonLength, inOrder);
      cut(words, used, into);
    }
    return digest;
  }

  private static boolean isBelow(long[] words, int start, int other) {
    int partition = Envelope.partition(words[start + 1]);
    return Origin.isBelow(
        partition, words[start], Envelope.partition(words[other + 1]), words[other]);
  }

  private void prepare(int words, int lanes) {
    int mostRecords = words / (Envelope.HEADER_WORDS + 1);
    if (laneOfRecord.length < mostRecords) {
      laneOfRecord = new int[mostRecords + mostRecords / 2];
      startsByLane = new int[laneOfRecord.length];
    }
    if (cursors.length < lanes) {
      cursors = new int[lanes];
      lanesUsed = new int[lanes];
    }
  }

  private void scatter(long[] words, int count, int used, int commonLength) {
    Arrays.sort(lanesUsed, 0, used);
    int total = 0;
    for (int i = 0; i < used; i++) {
      int size = cursors[lanesUsed[i]];
      cursors[lanesUsed[i]] = total;
      total += size;
    }
    int at = 0;
    for (int i = 0; i < count; i++) {
      int lane = laneOfRecord[i];
      if (lane != Routing.NOWHERE) {
        startsByLane[cursors[lane]++] = at;
      }
      at += commonLength > 0 ? commonLength : Envelope.words(words[at + 1]);
    }
  }

  private void cut(long[] words, int used, List<Parcel> into) {
    int from = 0;
    for (int i = 0; i < used; i++) {
      int to = cursors[lanesUsed[i]];
      cursors[lanesUsed[i]] = writer.write(words, startsByLane, from, to);
      from = to;
    }
    int bytes = cursors[lanesUsed[used - 1]];
    ByteBuf all = allocator.buffer(bytes, bytes);
    writer.copyTo(all);
    int start = 0;
    for (int i = 0; i < used; i++) {
      int lane = lanesUsed[i];
      into.add(new Parcel(lane, all.slice(start, cursors[lane] - start)));
      start = cursors[lane];
      cursors[lane] = 0;
    }
    if (used > 1) {
      all.retain(used - 1);
    }
  }
}
