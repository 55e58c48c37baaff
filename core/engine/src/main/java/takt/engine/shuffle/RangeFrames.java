package takt.engine.shuffle;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The frames that have come for ranges of batches. Partners cut their ranges differently, so a
 * place's frames may overlap, and any that has a batch will do for it. The transport bounds them.
 */
final class RangeFrames {
  /** A frame that is here. */
  static final class Arrival {
    final ShuffleFrame frame;
    final long atMs;
    final long tookMs;
    boolean isRefused;
    boolean wasUsed;
    boolean wasPassedOn;

    Arrival(ShuffleFrame frame, long atMs, long tookMs) {
      this.frame = frame;
      this.atMs = atMs;
      this.tookMs = tookMs;
    }
  }

  /** The frames of one point in the life of batches. */
  private static final class Line {
    /** By their sender's rank, and their last key. */
    final Map<Integer, NavigableMap<Long, List<Arrival>>> frames = new HashMap<>();

    /** The last key that was waited for. No earlier one will be. */
    long wanted = -1;
  }

  private final Map<Integer, Line> lines = new TreeMap<>();

  /** The last key that was waited for at the same point as this one. */
  long wantedAt(long key) {
    return lineOf(key).wanted;
  }

  void want(long key) {
    lineOf(key).wanted = key;
  }

  /** Whether a frame is of no use: it is here, or all its batches have been taken. */
  boolean isSpent(ShuffleFrame frame) {
    if (frame.lastKey() < wantedAt(frame.key())) {
      return true;
    }
    for (Arrival other : of(frame.key(), frame.sender()).getOrDefault(frame.lastKey(), List.of())) {
      if (other.frame.seat() == frame.seat() && other.frame.sentAtMs() == frame.sentAtMs()) {
        return true;
      }
    }
    return false;
  }

  /** Retains its shuffle buffers. */
  void add(Arrival arrival) {
    ShuffleFrame frame = arrival.frame;
    ShuffleBuffers.retain(frame.shuffleBuffers());
    of(frame.key(), frame.sender())
        .computeIfAbsent(frame.lastKey(), unused -> new ArrayList<>(2))
        .add(arrival);
  }

  /** A frame of a place that has this key, if there is one. */
  @Nullable Arrival find(long key, int rank) {
    for (List<Arrival> some : of(key, rank).tailMap(key, true).values()) {
      for (Arrival arrival : some) {
        if (arrival.frame.key() <= key && !arrival.isRefused) {
          return arrival;
        }
      }
    }
    return null;
  }

  /** Shows a place's frames, of any point, that end with this key or later. */
  void forEachFrom(long key, int rank, Consumer<Arrival> visitor) {
    for (Line line : lines.values()) {
      NavigableMap<Long, List<Arrival>> frames = line.frames.get(rank);
      if (frames != null) {
        frames.tailMap(key, true).values().forEach(some -> some.forEach(visitor));
      }
    }
  }

  /** It is kept, since some of its batches may have been taken already. */
  @SuppressWarnings("ReferenceEquality")
  void refuse(ShuffleFrame frame) {
    for (Arrival arrival :
        of(frame.key(), frame.sender()).getOrDefault(frame.lastKey(), List.of())) {
      arrival.isRefused |= arrival.frame == frame;
    }
  }

  /** Refuses all frames that end after this key. */
  void refuseAfter(long key) {
    for (Line line : lines.values()) {
      for (NavigableMap<Long, List<Arrival>> frames : line.frames.values()) {
        for (List<Arrival> some : frames.tailMap(key, false).values()) {
          some.forEach(arrival -> arrival.isRefused = true);
        }
      }
    }
  }

  /** The size of the frames that end with this key or before. */
  long bytesThrough(long key) {
    long sizeBytes = 0;
    for (Line line : lines.values()) {
      for (NavigableMap<Long, List<Arrival>> frames : line.frames.values()) {
        for (List<Arrival> some : frames.headMap(key, true).values()) {
          for (Arrival arrival : some) {
            sizeBytes += arrival.frame.keptBytes();
          }
        }
      }
    }
    return sizeBytes;
  }

  void forgetThrough(long key) {
    for (Line line : lines.values()) {
      for (NavigableMap<Long, List<Arrival>> frames : line.frames.values()) {
        while (!frames.isEmpty() && frames.firstKey() <= key) {
          for (Arrival arrival : frames.pollFirstEntry().getValue()) {
            ShuffleBuffers.release(arrival.frame.shuffleBuffers());
          }
        }
      }
    }
  }

  private NavigableMap<Long, List<Arrival>> of(long key, int rank) {
    return lineOf(key).frames.computeIfAbsent(rank, unused -> new TreeMap<>());
  }

  private Line lineOf(long key) {
    return lines.computeIfAbsent(FrameKeys.pointOf(key), unused -> new Line());
  }
}
