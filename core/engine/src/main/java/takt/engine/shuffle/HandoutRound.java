package takt.engine.shuffle;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import takt.base.MessageCodec;
import takt.engine.log.Holdup;
import takt.engine.log.Owners;
import takt.engine.protocol.AttemptLayout;
import takt.runtime.ShuffleBuffer;
import takt.runtime.Splitting;

/**
 * The second round of one stage, in which the owners of split keys hand out states. Their helpers
 * are their {@linkplain takt.runtime.Teams neighbours} in the grid, so it takes one hop, and no
 * other place sends or waits. As in a {@link RangeShuffle}, a frame has a range of batches, and a
 * receiver takes from it only those above its mark.
 */
public final class HandoutRound<N extends Record> {
  /** What rides on the frames, and who gets what they bring. Ranges include both ends. */
  public interface Party<N> {
    N own(long first, long last);

    /** Whether a note's maker has computed some batches as this worker has. */
    boolean accepts(N note, long first, long last);

    /** Gets shuffle buffers for this worker's lanes, valid until their batch is forgotten. */
    void delivered(long first, Shuffle.Delivery<?> delivery);

    /** Hears that {@link #through} may have risen, through something that has arrived. */
    void advanced();
  }

  /** The neighbours of one hop. */
  private final class Line {
    final int hop;
    final int[] ranks;

    /** By batch above the mark, those of them that own a split key. */
    final NavigableMap<Long, BitSet> owners = new TreeMap<>();

    boolean isWaiting;

    Line(int hop) {
      this.hop = hop;
      ranks = Arrays.stream(routes.sources(hop)).filter(at -> routes.hopTo(at) == hop).toArray();
    }

    long mark() {
      return owners.isEmpty() ? offered : Math.min(offered, owners.firstKey() - 1);
    }

    long keyOf(long batch) {
      return FrameKeys.shuffle(batch, stage, true) + hop;
    }
  }

  private final FrameTransport transport;
  private final ShuffleRoutes routes;
  private final int stage;
  private final Class<N> type;
  private final Party<N> party;
  private final List<Line> lines = new ArrayList<>();

  /** Has each batch that is not yet offered, and in which this place owns a split key. */
  private final NavigableMap<Long, List<ShuffleBuffer>> unsent = new TreeMap<>();

  private long offered;
  private boolean isProceeding;

  public HandoutRound(
      FrameTransport transport, int stage, long afterBatch, Class<N> type, Party<N> party) {
    this.transport = transport;
    this.stage = stage;
    this.type = type;
    this.party = party;
    routes = transport.routes();
    offered = afterBatch;
    for (int hop = 0; hop < routes.hops(); hop++) {
      lines.add(new Line(hop));
    }
  }

  /**
   * Who runs each key group of a layout, and who helps it.
   *
   * @param hasSuchRounds false if the attempt's second rounds are whole shuffles
   */
  public static Owners ownersOf(AttemptLayout layout, boolean hasSuchRounds) {
    int[] ofGroup = new int[layout.laneOfGroup().length];
    Arrays.setAll(ofGroup, layout::placeOfGroup);
    int[] ofHelper =
        IntStream.of(Splitting.helpersIn(layout.routing())).map(layout::placeOfLane).toArray();
    ShuffleGrid grid = ShuffleGrid.of(layout);
    if (!hasSuchRounds || grid.hops() == 1) {
      return new Owners(ofGroup, ofHelper);
    }
    int[] cells = ShuffleGrid.indexesOf(layout.places());
    Arrays.setAll(cells, place -> cells[place] < 0 ? 0 : grid.cellOf(cells[place]));
    return new Owners(ofGroup, ofHelper, cells, grid.spans());
  }

  /** Hears, before a batch is offered, the ranks that own its split keys. */
  public void expect(long batch, BitSet owners) {
    for (int rank : owners.stream().toArray()) {
      if (rank == routes.self()) {
        unsent.put(batch, new ArrayList<>());
      } else if (routes.hopTo(rank) >= 0) {
        lines.get(routes.hopTo(rank)).owners.computeIfAbsent(batch, its -> new BitSet()).set(rank);
      }
    }
  }

  /** The shuffle buffers must stay valid until their batch has been delivered and run. */
  public void add(long batch, List<ShuffleBuffer> handedOut) {
    if (!handedOut.isEmpty()) {
      requireNonNull(unsent.get(batch)).addAll(handedOut);
    }
  }

  /** The last batch for which all that neighbours hand out has come. */
  public long through() {
    long through = offered;
    for (Line line : lines) {
      through = Math.min(through, line.mark());
    }
    return through;
  }

  public long offered() {
    return offered;
  }

  /** The last batch that could be offered without sending a frame. */
  public long freeThrough() {
    return unsent.isEmpty() ? Long.MAX_VALUE : unsent.firstKey() - 1;
  }

  /** Says that all up to this batch has been added. It may deliver some at once. */
  public void offer(long batch) {
    if (batch > offered) {
      offered = batch;
      if (batch > freeThrough()) {
        send(unsent.headMap(batch, true));
      }
      lines.forEach(this::proceed);
    }
  }

  private void send(NavigableMap<Long, List<ShuffleBuffer>> due) {
    long first = due.firstKey();
    long last = due.lastKey();
    N note = party.own(first, last);
    byte[] body = MessageCodec.encode(note);
    int frames = 0;
    for (Line line : lines) {
      transport.cargo.begin(line.keyOf(last), line.hop);
      for (Shuffle.Dated each : sentIn(line.hop, due)) {
        transport.cargo.add(each.shuffleBuffer(), each.batch() - first);
      }
      for (int rank : line.ranks) {
        transport.sendRange(rank, line.keyOf(first), last, transport.cargo.take(rank), body);
        frames++;
      }
    }
    party.delivered(first, new Shuffle.Delivery<>(sentIn(-1, due), frames, Holdup.NONE, note));
    due.clear();
  }

  /**
   * @param hop -1 for what stays here
   */
  private List<Shuffle.Dated> sentIn(int hop, Map<Long, List<ShuffleBuffer>> due) {
    List<Shuffle.Dated> some = new ArrayList<>();
    for (Map.Entry<Long, List<ShuffleBuffer>> its : due.entrySet()) {
      for (ShuffleBuffer each : its.getValue()) {
        int rank = routes.rankOfLane(each.lane());
        if (routes.hopTo(rank) < 0 && rank != routes.self()) {
          throw new IllegalStateException("A helper at rank " + rank + " is no neighbour");
        } else if (routes.hopTo(rank) == hop) {
          some.add(new Shuffle.Dated(its.getKey(), each));
        }
      }
    }
    return some;
  }

  private void proceed(Line line) {
    isProceeding = true;
    while (!line.isWaiting && line.mark() < offered) {
      line.isWaiting = true;
      transport.expectRange(
          line.keyOf(line.owners.firstKey()),
          line.owners.firstEntry().getValue().stream().toArray(),
          arrived -> arrived(line, arrived));
    }
    isProceeding = false;
  }

  private void arrived(Line line, FrameTransport.Arrived arrived) {
    line.isWaiting = false;
    take(line, arrived);
    if (!isProceeding) {
      proceed(line);
      party.advanced();
    }
  }

  /** Takes the batches that all the frames have, up to one that has other owners. */
  private void take(Line line, FrameTransport.Arrived arrived) {
    long first = line.owners.firstKey();
    long atMost = offered;
    for (ShuffleFrame frame : arrived.frames()) {
      atMost = Math.min(atMost, frame.lastBatch());
    }
    long last = first;
    for (Map.Entry<Long, BitSet> its : line.owners.headMap(atMost, true).entrySet()) {
      if (!its.getValue().equals(line.owners.get(first))) {
        break;
      }
      last = its.getKey();
    }
    List<N> notes = new ArrayList<>();
    for (ShuffleFrame frame : arrived.frames()) {
      notes.add(MessageCodec.decode(type, frame.body()));
      if (!party.accepts(notes.get(notes.size() - 1), first, last)) {
        transport.refuse(frame);
        return;
      }
    }
    List<Shuffle.Dated> dated = new ArrayList<>();
    for (ShuffleFrame frame : arrived.frames()) {
      var share =
          new Cargo.Share(
              frame.shuffleBuffers(), frame.firstBatch(), frame.lastBatch(), first, last);
      transport.cargo.unpack(
          line.keyOf(last), share, (each, batch) -> dated.add(new Shuffle.Dated(batch, each)));
    }
    line.owners.headMap(last, true).clear();
    RangeShuffle.trace(transport, first, last, stage, 1, line.hop, arrived);
    party.delivered(first, new Shuffle.Delivery<>(dated, 0, arrived.slowest(), notes.get(0)));
  }
}
