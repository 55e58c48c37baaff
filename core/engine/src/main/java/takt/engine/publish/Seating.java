package takt.engine.publish;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import takt.engine.worker.host.LogFollowers.Place;

/**
 * Orders an attempt's workers for one sink: the owners of its logs come first, and then its
 * gatherers. Every worker works out the same order.
 *
 * <p>Each position goes to the remaining worker that draws the highest lot for it, and to a busy
 * one only when no other is left. A lot depends on nobody else, so a worker that comes or goes
 * moves few others. If all are busy, rank 0 stays first. It is the busiest as a rule, and the first
 * position has least to do.
 */
final class Seating {
  private Seating() {}

  /** The same place, with this sink's positions for ranks. */
  static Place of(Place place, long sink) {
    // The members of a paired place come and go, so it draws its lots by its rank.
    List<String> names =
        place.partners().isEmpty()
            ? place.workers()
            : IntStream.range(0, place.workers().size()).mapToObj(rank -> "place " + rank).toList();
    int[] ranks = ranks(names, place.busy(), sink);
    List<String> workers = new ArrayList<>();
    BitSet busy = new BitSet();
    for (int rank : ranks) {
      busy.set(workers.size(), place.busy().get(rank));
      workers.add(place.workers().get(rank));
    }
    return new Place(
        workers.indexOf(place.workers().get(place.rank())),
        workers,
        place.partners().isEmpty()
            ? List.of()
            : IntStream.of(ranks).mapToObj(place.partners()::get).toList(),
        busy,
        place.first(),
        place.inheritedThrough(),
        place.runsNoBatch(),
        place.failJob(),
        place.broke(),
        position -> place.accuse().accept(ranks[position]));
  }

  /** The rank at each position. */
  static int[] ranks(List<String> workers, BitSet busy, long sink) {
    int[] ranks = new int[workers.size()];
    long[] tickets = new long[ranks.length];
    for (int rank = 0; rank < ranks.length; rank++) {
      ranks[rank] = rank;
      tickets[rank] = mix(sink + workers.get(rank).hashCode());
    }
    for (int position = busy.cardinality() < ranks.length ? 0 : 1;
        position < ranks.length;
        position++) {
      int best = position;
      long highest = -1;
      for (int i = position; i < ranks.length; i++) {
        long lot = (mix(tickets[ranks[i]] + position) >>> 2) + (busy.get(ranks[i]) ? 0 : 1L << 62);
        if (lot > highest) {
          best = i;
          highest = lot;
        }
      }
      int winner = ranks[best];
      ranks[best] = ranks[position];
      ranks[position] = winner;
    }
    return ranks;
  }

  private static long mix(long value) {
    long mixed = (value ^ (value >>> 32)) * 0x9E3779B97F4A7C15L;
    mixed = (mixed ^ (mixed >>> 29)) * 0x9E3779B97F4A7C15L;
    return mixed ^ (mixed >>> 32);
  }
}
