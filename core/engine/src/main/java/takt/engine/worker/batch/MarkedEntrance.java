package takt.engine.worker.batch;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import takt.base.Message;
import takt.engine.commit.Level;
import takt.engine.log.Digests;
import takt.engine.log.Holdup;
import takt.engine.policy.ShuffleTuning;
import takt.engine.shuffle.FrameTransport;
import takt.engine.shuffle.HandoutRound;
import takt.engine.shuffle.RangeShuffle;
import takt.engine.shuffle.Shuffle;
import takt.engine.shuffle.ShuffleRoutes;
import takt.runtime.JobFailedException;
import takt.runtime.ShuffleBuffer;
import takt.runtime.StageResult;

/**
 * A stage's {@link RangeShuffle} and {@link HandoutRound}, and what rides on them. The shuffle also
 * takes the records that are set aside to their helpers, and tells every place who owns their keys.
 */
final class MarkedEntrance implements Entrance {
  /**
   * A batch in which records were set aside.
   *
   * @param digest with pairs, see {@link SecondRound}
   * @param owners the ranks of their keys' places
   */
  record Split(long batch, long digest, BitSet owners) {
    Split plus(Split other) {
      BitSet both = (BitSet) owners.clone();
      both.or(other.owners);
      return new Split(batch, digest + other.digest, both);
    }
  }

  /**
   * @param partials see {@link Partials}; only into stage 1, and under a watermark
   * @param levels with pairs, the sum of the makers' own in the first shuffle, and the sender's
   *     total in all others
   */
  @Message(tag = 23)
  record Note(List<Split> splits, List<Partials.Point> partials, List<Level> levels) {}

  private final AttemptContext context;
  private final ShuffleRoutes routes;
  private final int stage;
  private final Receiver receiver;
  private final RangeShuffle<Note> first;
  private final HandoutRound<Note> second;

  /** By batch, what the stage before has set aside here, until it is sent. */
  private final NavigableMap<Long, Split> ownSplits = new TreeMap<>();

  /** Likewise all places', as the shuffle brought them, until the second round is over. */
  private final NavigableMap<Long, Split> allSplits = new TreeMap<>();

  MarkedEntrance(AttemptContext context, int stage, long afterBatch, Receiver receiver) {
    this.context = context;
    this.stage = stage;
    this.receiver = receiver;
    FrameTransport transport = context.transport;
    routes = transport.routes();
    first =
        new RangeShuffle<>(
            transport,
            stage,
            afterBatch,
            ShuffleTuning.RANGES_UNDER_WAY,
            Note.class,
            new FirstRound());
    second = new HandoutRound<>(transport, stage, afterBatch, Note.class, new SecondRound());
  }

  @Override
  public void add(long batch, StageResult before) {
    first.add(batch, before.shuffleBuffers());
    if (!before.setAside().isEmpty()) {
      first.add(
          batch, before.setAside().stream().map(each -> raised(each, routes.lanes())).toList());
      BitSet owners = new BitSet();
      before.hotOwners().stream().forEach(lane -> owners.set(routes.rankOfLane(lane)));
      long digest = context.layout.isPaired() ? before.asideDigest() : 0;
      ownSplits.merge(batch, new Split(batch, digest, owners), Split::plus);
    }
  }

  private static ShuffleBuffer raised(ShuffleBuffer shuffleBuffer, int lanes) {
    return new ShuffleBuffer(shuffleBuffer.lane() + lanes, shuffleBuffer.bytes());
  }

  @Override
  public void addHandedOut(long batch, List<ShuffleBuffer> handedOut) {
    second.add(batch, handedOut);
  }

  @Override
  public long through() {
    return first.through();
  }

  @Override
  public long asideThrough() {
    return second.through();
  }

  @Override
  public long sentThrough() {
    return first.sentThrough();
  }

  @Override
  public void offer(long batch) {
    long before = first.through();
    first.offer(batch);
    if (first.through() > before) {
      receiver.advanced();
    }
  }

  /** Batches in which nothing is handed out here need not wait until they are worth a frame. */
  @Override
  public void offerAside(Station owning) {
    long free = Math.min(owning.through(), second.freeThrough());
    second.offer(Math.max(free, owning.ripeThrough(second.offered())));
    allSplits.headMap(second.through(), true).clear();
  }

  private static <T> List<T> joined(List<T> earlier, List<T> later) {
    if (later.isEmpty()) {
      return earlier;
    }
    List<T> both = new ArrayList<>(earlier);
    both.addAll(later);
    return both;
  }

  private final class FirstRound implements RangeShuffle.Party<Note> {
    /** Whether its units are made from the source alone. */
    private boolean isFirstShuffle() {
      return stage == 1;
    }

    @Override
    public Note own(long from, long last) {
      Map<Long, Split> due = ownSplits.headMap(last, true);
      List<Split> splits = List.copyOf(due.values());
      due.clear();
      return new Note(
          splits,
          receiver.partials(from, last),
          isFirstShuffle()
              ? context.basis.ownBetween(from, last)
              : context.basis.totalBetween(from, last));
    }

    @Override
    public boolean accepts(Note note, long batch) {
      return isFirstShuffle() || context.agrees(note.levels(), batch);
    }

    @Override
    public Note merge(List<Note> notes, long from, long last) {
      Map<Long, Split> splits = new TreeMap<>();
      List<Partials.Point> partials = List.of();
      List<Level> levels = Level.between(notes.get(0).levels(), from, last);
      for (int i = 0; i < notes.size(); i++) {
        Note note = notes.get(i);
        for (Split split : note.splits()) {
          if (split.batch() >= from && split.batch() <= last) {
            splits.merge(split.batch(), split, Split::plus);
          }
        }
        if (!note.partials().isEmpty()) {
          List<Partials.Point> its = Partials.within(note.partials(), from, last);
          partials = Partials.merge(context.programAt(from), partials, its, last);
        }
        if (i > 0 && isFirstShuffle()) {
          levels = Level.plus(levels, Level.between(note.levels(), from, last));
        }
      }
      return new Note(List.copyOf(splits.values()), partials, levels);
    }

    @Override
    public Note join(Note earlier, Note later) {
      return new Note(
          joined(earlier.splits(), later.splits()),
          joined(earlier.partials(), later.partials()),
          joined(earlier.levels(), later.levels()));
    }

    @Override
    public void advanced() {
      receiver.advanced();
    }

    @Override
    public void delivered(long from, long last, Shuffle.Delivery<Note> delivery) {
      Note note = delivery.note();
      if (isFirstShuffle()) {
        context.basis.took(note.levels(), last);
      }
      List<Shuffle.Dated> usual = new ArrayList<>(delivery.dated().size());
      List<Shuffle.Dated> aside = new ArrayList<>();
      for (Shuffle.Dated each : delivery.dated()) {
        if (each.shuffleBuffer().lane() < routes.lanes()) {
          usual.add(each);
        } else {
          aside.add(new Shuffle.Dated(each.batch(), raised(each.shuffleBuffer(), -routes.lanes())));
        }
      }
      for (Split split : note.splits()) {
        allSplits.put(split.batch(), split);
        second.expect(split.batch(), split.owners());
      }
      if (!aside.isEmpty()) {
        receiver.cameAside(from, new Shuffle.Delivery<>(aside, 0, Holdup.NONE, note));
      }
      var rest = new Shuffle.Delivery<>(usual, delivery.frames(), delivery.slowest(), note);
      receiver.entered(from, last, rest, note.partials());
    }
  }

  /**
   * With pairs, an owner may have a place's sums from one member, and a helper their records from
   * its partner. Both split alike, and this is the guard of that: the owner sends the digest of all
   * that was set aside, as it came to it, and the helper compares it with its own.
   */
  private final class SecondRound implements HandoutRound.Party<Note> {
    @Override
    public Note own(long from, long last) {
      return new Note(
          List.copyOf(allSplits.subMap(from, true, last, true).values()),
          List.of(),
          context.basis.totalBetween(from, last));
    }

    @Override
    public boolean accepts(Note note, long from, long last) {
      if (!context.agrees(note.levels(), last)) {
        return false;
      }
      for (Split split : note.splits()) {
        long batch = split.batch();
        if (batch >= from && batch <= last && !split.equals(allSplits.get(batch))) {
          throw new JobFailedException(
              "stage %d is not deterministic: partners split hot keys differently in batch %d; %s"
                  .formatted(stage - 1, batch, Digests.DETERMINISM_RULE));
        }
      }
      return true;
    }

    @Override
    public void delivered(long from, Shuffle.Delivery<?> delivery) {
      receiver.cameAside(from, delivery);
    }

    @Override
    public void advanced() {
      receiver.advanced();
    }
  }
}
