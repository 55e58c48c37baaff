package takt.engine.worker.batch;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import takt.base.Message;
import takt.engine.commit.Level;
import takt.engine.log.Digests;
import takt.engine.policy.ShuffleTuning;
import takt.engine.shuffle.RangeShuffle;
import takt.engine.shuffle.Shuffle;
import takt.runtime.JobFailedException;
import takt.runtime.ShuffleBuffer;
import takt.runtime.StageResult;

/**
 * A {@link RangeShuffle} for each round of a stage, and what rides on them. The first round tells
 * every place which batches have a second. The others pass it without a frame.
 */
final class MarkedEntrance implements Entrance {
  /**
   * A batch in which records were set aside.
   *
   * @param digest with pairs, see {@link SecondRound}
   */
  record Split(long batch, long digest) {}

  /**
   * @param partials see {@link Partials}; only into stage 1, and under a watermark
   * @param levels with pairs, the sum of the makers' own in the first shuffle, and the sender's
   *     total in all others
   */
  @Message(tag = 23)
  record Note(List<Split> splits, List<Partials.Point> partials, List<Level> levels) {}

  private final AttemptContext context;
  private final int stage;
  private final Receiver receiver;
  private final RangeShuffle<Note> first;
  private final RangeShuffle<Note> aside;

  /** By batch, the digests of what the stage before has set aside here, until the second round. */
  private final NavigableMap<Long, Long> ownSplits = new TreeMap<>();

  /** Likewise the sums of all places', as the first round brought them. */
  private final NavigableMap<Long, Long> allSplits = new TreeMap<>();

  MarkedEntrance(AttemptContext context, int stage, long afterBatch, Receiver receiver) {
    this.context = context;
    this.stage = stage;
    this.receiver = receiver;
    first = shuffle(false, afterBatch, new FirstRound());
    aside = shuffle(true, afterBatch, new SecondRound());
  }

  private RangeShuffle<Note> shuffle(boolean isSecond, long afterBatch, Round round) {
    return new RangeShuffle<>(
        context.transport,
        stage,
        isSecond,
        afterBatch,
        ShuffleTuning.RANGES_UNDER_WAY,
        Note.class,
        round);
  }

  @Override
  public void add(long batch, StageResult before) {
    first.add(batch, before.shuffleBuffers());
    if (!before.setAside().isEmpty()) {
      aside.add(batch, before.setAside());
      ownSplits.merge(batch, context.layout.isPaired() ? before.asideDigest() : 0, Long::sum);
    }
  }

  @Override
  public void addHandedOut(long batch, List<ShuffleBuffer> handedOut) {
    aside.add(batch, handedOut);
  }

  @Override
  public long through() {
    return first.through();
  }

  @Override
  public long asideThrough() {
    return aside.through();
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

  /** Batches without a second round need not wait until they are worth a frame. */
  @Override
  public void offerAside(Station owning) {
    long sent = aside.sentThrough();
    Long split = allSplits.higherKey(sent);
    long free = split == null ? owning.through() : Math.min(owning.through(), split - 1);
    aside.offer(Math.max(free, owning.ripeThrough(sent)));
  }

  private static List<Split> listed(Map<Long, Long> digests) {
    List<Split> splits = new ArrayList<>(digests.size());
    digests.forEach((batch, digest) -> splits.add(new Split(batch, digest)));
    return splits;
  }

  private static <T> List<T> joined(List<T> earlier, List<T> later) {
    if (later.isEmpty()) {
      return earlier;
    }
    List<T> both = new ArrayList<>(earlier);
    both.addAll(later);
    return both;
  }

  private abstract class Round implements RangeShuffle.Party<Note> {
    /** Whether its units are made from the source alone. */
    abstract boolean isFirstShuffle();

    List<Level> levels(long from, long last) {
      return isFirstShuffle()
          ? context.basis.ownBetween(from, last)
          : context.basis.totalBetween(from, last);
    }

    @Override
    public boolean accepts(Note note, long batch) {
      return isFirstShuffle() || context.agrees(note.levels(), batch);
    }

    @Override
    public Note merge(List<Note> notes, long from, long last) {
      Map<Long, Long> splits = new TreeMap<>();
      List<Partials.Point> partials = List.of();
      List<Level> levels = Level.between(notes.get(0).levels(), from, last);
      for (int i = 0; i < notes.size(); i++) {
        Note note = notes.get(i);
        for (Split split : note.splits()) {
          if (split.batch() >= from && split.batch() <= last) {
            splits.merge(split.batch(), split.digest(), Long::sum);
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
      return new Note(listed(splits), partials, levels);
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
  }

  private final class FirstRound extends Round {
    @Override
    boolean isFirstShuffle() {
      return stage == 1;
    }

    @Override
    public long firstAfter(long batch) {
      return batch + 1;
    }

    @Override
    public Note own(long from, long last) {
      return new Note(
          listed(ownSplits.subMap(from, true, last, true)),
          receiver.partials(from, last),
          levels(from, last));
    }

    @Override
    public void delivered(long from, long last, Shuffle.Delivery<Note> delivery) {
      Note note = delivery.note();
      note.splits().forEach(split -> allSplits.put(split.batch(), split.digest()));
      if (isFirstShuffle()) {
        context.basis.took(note.levels(), last);
      }
      receiver.entered(from, last, delivery, note.partials());
    }
  }

  /**
   * With pairs, the sums may come from one member and the records from its partner. Both split
   * alike, and this is the guard of that: each place adds the digest of what it has set aside, and
   * the total that it had from the first round.
   */
  private final class SecondRound extends Round {
    @Override
    boolean isFirstShuffle() {
      return false;
    }

    @Override
    public long firstAfter(long batch) {
      Long split = allSplits.higherKey(batch);
      return split == null ? Long.MAX_VALUE : split;
    }

    /**
     * That a batch has no second round is a claim too, which a receiver with another basis there
     * must not take. So the levels also cover the batches that were passed over.
     */
    @Override
    public Note passedOn(Note taken, long from, long last) {
      return new Note(taken.splits(), taken.partials(), levels(from, last));
    }

    @Override
    public Note own(long from, long last) {
      Map<Long, Long> digests = new TreeMap<>(allSplits.subMap(from, true, last, true));
      digests.replaceAll((batch, total) -> total + ownSplits.getOrDefault(batch, 0L));
      ownSplits.headMap(last, true).clear();
      return new Note(listed(digests), List.of(), levels(from, last));
    }

    @Override
    public void delivered(long from, long last, Shuffle.Delivery<Note> delivery) {
      for (Split split : delivery.note().splits()) {
        long expected =
            (context.layout.places().length + 1L) * allSplits.getOrDefault(split.batch(), 0L);
        if (split.digest() != expected) {
          throw new JobFailedException(
              "stage %d is not deterministic: partners split hot keys differently in batch %d; %s"
                  .formatted(stage - 1, split.batch(), Digests.DETERMINISM_RULE));
        }
      }
      allSplits.headMap(last, true).clear();
      receiver.cameAside(from, delivery);
    }
  }
}
