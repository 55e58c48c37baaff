package takt.engine.shuffle;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import takt.base.MessageCodec;
import takt.engine.log.Holdup;
import takt.engine.protocol.BatchTrace;
import takt.runtime.ShuffleBuffer;

/**
 * All shuffles into one stage. What a place has for another in one hop of one batch is a
 * <em>unit</em>. A frame has the units of a range of batches, and each sender cuts its own ranges.
 *
 * <p>Each hop has a <em>mark</em>: the last batch whose units it has taken from all its sources. Of
 * a frame it takes only the batches above the mark, so frames may overlap, and partners' may be
 * mixed. What it has taken goes on in the next hop. No worker waits for a vote on where a range
 * ends, so several can be under way. Their number is bounded, which makes a backlog fuse. That
 * cannot deadlock: a place that has sent no more than the slowest has received, may send.
 */
public final class RangeShuffle<N extends Record> {
  /** What rides on the frames, and who gets what they bring. Ranges include both ends. */
  public interface Party<N> {
    /** This worker's note for batches that it has offered. */
    N own(long first, long last);

    /** Whether a note's maker has computed as this worker has, up to a batch that both have. */
    boolean accepts(N note, long batch);

    /** Merges what notes say of some of their batches. Without pairs, one may come on two ways. */
    N merge(List<N> notes, long first, long last);

    /** The note of two ranges that follow each other. */
    N join(N earlier, N later);

    /** Gets the shuffle buffers for this worker's lanes, valid until their batch is forgotten. */
    void delivered(long first, long last, Shuffle.Delivery<N> delivery);

    /** Hears that {@link #through} may have risen, through something that has arrived. */
    void advanced();
  }

  /** What this worker has for itself in a hop. */
  private record Staying<N>(long first, long last, List<ShuffleBuffer> load, N note) {}

  private final class Hop {
    final int number;
    final Deque<Staying<N>> staying = new ArrayDeque<>();

    /** The last batches of the ranges that have been sent and not delivered. */
    final Deque<Long> underWay = new ArrayDeque<>();

    long sent;
    long mark;
    boolean isWaiting;

    // What has been taken and not passed on.
    final List<Cargo.Share> shares = new ArrayList<>();
    final Map<Integer, Cargo.Share> lastOfRank = new HashMap<>();
    @Nullable N note;

    Hop(int number, long afterBatch) {
      this.number = number;
      sent = afterBatch;
      mark = afterBatch;
    }

    long keyOf(long batch) {
      return FrameKeys.shuffle(batch, stage, false) + number;
    }

    /** Joins it to the place's last share if that is of the same load, which is then read once. */
    @SuppressWarnings("ReferenceEquality")
    void take(int rank, List<ShuffleBuffer> load, long base, long end, long first, long last) {
      Cargo.Share before = lastOfRank.get(rank);
      if (before != null && before.load == load) {
        before.last = last;
      } else if (!load.isEmpty()) {
        Cargo.Share share = new Cargo.Share(load, base, end, first, last);
        shares.add(share);
        lastOfRank.put(rank, share);
      }
    }

    void clear() {
      shares.clear();
      lastOfRank.clear();
      note = null;
    }
  }

  private final FrameTransport transport;
  private final ShuffleRoutes routes;
  private final int stage;
  private final int mostUnderWay;
  private final Class<N> type;
  private final Party<N> party;
  private final List<Hop> hops = new ArrayList<>();
  private final NavigableMap<Long, List<ShuffleBuffer>> unsent = new TreeMap<>();
  private long offered;
  private long through;
  private int frames;
  private Holdup slowest = Holdup.NONE;
  private boolean isProceeding;

  public RangeShuffle(
      FrameTransport transport,
      int stage,
      long afterBatch,
      int mostUnderWay,
      Class<N> type,
      Party<N> party) {
    this.transport = transport;
    this.stage = stage;
    this.mostUnderWay = mostUnderWay;
    this.type = type;
    this.party = party;
    routes = transport.routes();
    offered = afterBatch;
    through = afterBatch;
    for (int hop = 0; hop < routes.hops(); hop++) {
      hops.add(new Hop(hop, afterBatch));
    }
  }

  /** The last batch whose shuffle buffers have come from all places. */
  public long through() {
    return through;
  }

  /** The last batch whose shuffle buffers have left this worker. */
  public long sentThrough() {
    return hops.get(0).sent;
  }

  /** The shuffle buffers must stay valid until their batch has been delivered and run. */
  public void add(long batch, List<ShuffleBuffer> shuffleBuffers) {
    if (!shuffleBuffers.isEmpty()) {
      unsent.computeIfAbsent(batch, unused -> new ArrayList<>()).addAll(shuffleBuffers);
    }
  }

  /**
   * Says that all shuffle buffers up to this batch have been added. It may deliver some at once.
   */
  public void offer(long batch) {
    if (batch > offered) {
      offered = batch;
      proceed();
    }
  }

  private void proceed() {
    isProceeding = true;
    long before;
    do {
      before = through;
      for (Hop hop : hops) {
        maybeSend(hop);
        takeWhatIsHere(hop);
      }
      maybeDeliver(hops.get(hops.size() - 1));
    } while (through > before);
    isProceeding = false;
  }

  private void maybeSend(Hop hop) {
    Hop before = hop.number == 0 ? null : hops.get(hop.number - 1);
    long last = before == null ? offered : before.mark;
    long first = hop.sent + 1;
    while (!hop.underWay.isEmpty() && hop.underWay.element() <= through) {
      hop.underWay.remove();
    }
    if (first > last || hop.underWay.size() >= mostUnderWay) {
      return;
    }
    Cargo cargo = transport.cargo;
    cargo.begin(hop.keyOf(last), hop.number);
    N note;
    if (before == null) {
      Map<Long, List<ShuffleBuffer>> due = unsent.headMap(last, true);
      due.forEach((batch, its) -> its.forEach(each -> cargo.add(each, batch - first)));
      due.clear();
      note = party.own(first, last);
    } else {
      before.shares.forEach(share -> cargo.forward(share, first));
      note = requireNonNull(before.note);
      before.clear();
    }
    byte[] body = MessageCodec.encode(note);
    for (int target : routes.targets(hop.number)) {
      transport.sendRange(target, hop.keyOf(first), last, cargo.take(target), body);
      frames++;
    }
    hop.staying.add(new Staying<>(first, last, cargo.take(routes.self()), note));
    hop.underWay.add(last);
    hop.sent = last;
  }

  private void takeWhatIsHere(Hop hop) {
    while (!hop.isWaiting && hop.mark < hop.sent) {
      long first = hop.mark + 1;
      hop.isWaiting = true;
      transport.expectRange(
          hop.keyOf(first), routes.sources(hop.number), arrived -> arrived(hop, first, arrived));
    }
    while (!hop.staying.isEmpty() && hop.staying.element().last() <= hop.mark) {
      hop.staying.remove();
    }
  }

  private void arrived(Hop hop, long first, FrameTransport.Arrived arrived) {
    hop.isWaiting = false;
    while (hop.staying.element().last() < first) {
      hop.staying.remove();
    }
    take(hop, first, hop.staying.element(), arrived);
    if (!isProceeding) {
      long before = through;
      proceed();
      if (through > before) {
        party.advanced();
      }
    }
  }

  private void take(Hop hop, long first, Staying<N> own, FrameTransport.Arrived arrived) {
    long last = own.last();
    for (ShuffleFrame frame : arrived.frames()) {
      last = Math.min(last, frame.lastBatch());
    }
    List<N> notes = new ArrayList<>(List.of(own.note()));
    for (ShuffleFrame frame : arrived.frames()) {
      N note = MessageCodec.decode(type, frame.body());
      if (!party.accepts(note, last)) {
        transport.refuse(frame);
        return;
      }
      notes.add(note);
    }
    hop.take(routes.self(), own.load(), own.first(), own.last(), first, last);
    for (ShuffleFrame frame : arrived.frames()) {
      hop.take(
          frame.sender(),
          frame.shuffleBuffers(),
          frame.firstBatch(),
          frame.lastBatch(),
          first,
          last);
    }
    N merged = party.merge(notes, first, last);
    hop.note = hop.note == null ? merged : party.join(hop.note, merged);
    hop.mark = last;
    slowest = slowest.max(arrived.slowest());
    trace(transport, first, last, stage, 0, hop.number, arrived);
  }

  static void trace(
      FrameTransport transport,
      long first,
      long last,
      int stage,
      int round,
      int hop,
      FrameTransport.Arrived arrived) {
    if (!transport.trace.isOn()) {
      return;
    }
    ShuffleFrame latest = null;
    for (ShuffleFrame frame : arrived.frames()) {
      latest = latest == null || frame.sentAtMs() > latest.sentAtMs() ? frame : latest;
    }
    transport.trace.note(
        BatchTrace.Step.HOP,
        first,
        last,
        stage,
        round,
        hop,
        latest == null ? -1 : transport.senderOf(latest),
        arrived.slowest().fromSeat(),
        arrived.slowest().ms());
  }

  private void maybeDeliver(Hop hop) {
    long first = through + 1;
    N note = hop.note;
    through = hop.mark;
    if (note != null) {
      List<Shuffle.Dated> dated = new ArrayList<>();
      for (Cargo.Share share : hop.shares) {
        transport.cargo.unpack(
            hop.keyOf(through), share, (each, batch) -> dated.add(new Shuffle.Dated(batch, each)));
      }
      hop.clear();
      Shuffle.Delivery<N> delivery = new Shuffle.Delivery<>(dated, frames, slowest, note);
      frames = 0;
      slowest = Holdup.NONE;
      party.delivered(first, through, delivery);
    }
  }
}
