package takt.engine.worker.batch;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongToIntFunction;
import takt.api.connector.Position;
import takt.engine.commit.Level;
import takt.runtime.codec.Hashes;

/**
 * What a member of a pair has made its batches from. A batch runs before its cuts are confirmed, so
 * one partner can guess wrong and mislead others, while the other's receipt confirms the right cut.
 *
 * <p>The units of the first shuffle carry their makers' {@link Level}s. A member adds up those of
 * the units that it took, and so has a basis that is the true one only if all of them, in this
 * batch and all before, were made from the true cuts. A level covers its place's earlier cuts too,
 * since a batch that ends at the right cut may have begun at a wrong one.
 *
 * <p>Without pairs there are no levels, and the basis is 0.
 */
public final class Basis {
  /**
   * Where both functions stand after a batch, for a member that joins there.
   *
   * @param own its place's level, from the next batch on
   * @param total likewise the sum of all places'
   */
  public record Mark(Level own, Level total) {
    /** Where an attempt begins. */
    public static Mark before(long batch) {
      return new Mark(new Level(batch, 0, 0), new Level(batch, 0, 0));
    }
  }

  private final boolean isPaired;
  private final LongToIntFunction revisionAt;

  /** By batch, what is still to be added to the place's level. Lanes read at their own paces. */
  private final NavigableMap<Long, Long> rises = new TreeMap<>();

  private List<Level> own = new ArrayList<>();
  private List<Level> total = new ArrayList<>();
  private long tookThrough = Long.MIN_VALUE;

  Basis(boolean isPaired, LongToIntFunction revisionAt, Mark start) {
    this.isPaired = isPaired;
    this.revisionAt = revisionAt;
    if (isPaired) {
      own.add(start.own());
      total.add(start.total());
    }
  }

  /**
   * The basis of a batch whose first shuffle has come, and that is not before the last verified
   * one. It also covers the revision that runs it.
   */
  public long at(long batch) {
    return isPaired
        ? Level.sumThrough(total, batch) + Hashes.finish(revisionAt.applyAsInt(batch) + 1L)
        : 0;
  }

  /**
   * Hears where a lane's partitions end after a batch that has brought it something. Other batches
   * do not count: a source may move its marks in them, and one partner may skip them.
   */
  void read(long batch, List<Position> cuts) {
    for (Position cut : isPaired ? cuts : List.<Position>of()) {
      long[] words = {cut.partition(), cut.offset(), cut.mark()};
      rises.merge(batch, Hashes.of(Hashes.finish(batch), words, 0, words.length), Long::sum);
    }
  }

  /** The place's levels in batches that all its lanes have read. */
  List<Level> ownBetween(long first, long last) {
    while (!rises.isEmpty() && rises.firstKey() <= last) {
      Map.Entry<Long, Long> rise = rises.pollFirstEntry();
      append(own, rise.getKey(), own.get(own.size() - 1).level() + rise.getValue());
    }
    return Level.between(own, first, last);
  }

  /**
   * Takes the levels that have come with the first shuffle. Their makers' sums count for nothing.
   */
  void took(List<Level> levels, long last) {
    tookThrough = last;
    levels.forEach(step -> append(total, step.batch(), step.level()));
  }

  long tookThrough() {
    return tookThrough;
  }

  List<Level> totalBetween(long first, long last) {
    return Level.between(total, first, last);
  }

  /** Whether the maker of something had this member's basis at a batch. */
  boolean agrees(List<Level> itsTotal, long batch) {
    return !isPaired || Level.sumThrough(itsTotal, batch) == Level.sumThrough(total, batch);
  }

  /** For a batch that has been computed. */
  Mark after(long batch) {
    return new Mark(
        ownBetween(batch, batch).get(0).from(batch + 1),
        totalBetween(batch, batch).get(0).from(batch + 1));
  }

  void forgetBefore(long batch) {
    if (isPaired && batch > total.get(0).batch()) {
      own = ownFrom(batch);
      total = Level.between(total, batch, Long.MAX_VALUE);
    }
  }

  private List<Level> ownFrom(long batch) {
    ownBetween(batch, batch);
    return Level.between(own, batch, Long.MAX_VALUE);
  }

  private static void append(List<Level> steps, long batch, long level) {
    Level last = steps.get(steps.size() - 1);
    if (level != last.level()) {
      steps.add(new Level(batch, level, last.from(batch).sum()));
    }
  }
}
