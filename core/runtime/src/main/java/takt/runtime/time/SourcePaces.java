package takt.runtime.time;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The part of a partial that makes the watermark wait for a silent source while other sources
 * replay history. Ten seconds of silence say that nothing has happened in those ten seconds, and
 * nothing about the hours of history that another source has brought meanwhile.
 *
 * @param bySource one for each of the job's sources, or none
 */
record SourcePaces(List<Pace> bySource) {
  static final SourcePaces NONE = new SourcePaces(List.of());

  /**
   * What some of a source's partitions do.
   *
   * @param flags each is set if it is true of any of them
   * @param settledMs the greatest watermark that one allows, without what it has brought in a
   *     {@link Resumption} within the idle time
   */
  record Pace(int flags, long settledMs) {
    static final Pace NOTHING = new Pace(0, EventTime.NONE);

    /** It is idle or has had no record, and its source has the default idle time. */
    static final int SILENT = 1;

    /** It holds the watermark back. */
    static final int HOLDS = 2;

    /** It holds the watermark back, and brings history. */
    static final int REPLAYS = 4;

    /** What it brought last was history. */
    static final int OLD = 8;

    /** What it brought last was live input. */
    static final int LIVE = 16;

    private static final int BYTES = 1 + Long.BYTES;

    Pace and(Pace other) {
      return new Pace(flags | other.flags, Math.max(settledMs, other.settledMs));
    }

    private boolean has(int flag) {
      return (flags & flag) != 0;
    }
  }

  SourcePaces and(SourcePaces other) {
    if (bySource.isEmpty() || other.bySource.isEmpty()) {
      return bySource.isEmpty() ? other : this;
    }
    return new SourcePaces(
        sources().mapToObj(i -> bySource.get(i).and(other.bySource.get(i))).toList());
  }

  /** How far the watermark may go, if this covers all partitions. */
  long ceilingMs() {
    return sources()
        .filter(this::isWaitedFor)
        .mapToLong(source -> bySource.get(source).settledMs)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** The first source that is wholly silent and keeps the others' history waiting, or -1. */
  int awaited() {
    return sources()
        .filter(this::isWaitedFor)
        .filter(source -> !bySource.get(source).has(Pace.HOLDS))
        .filter(source -> bySource.get(source).settledMs < allBut(source).settledMs)
        .findFirst()
        .orElse(-1);
  }

  private boolean isWaitedFor(int source) {
    Pace others = allBut(source);
    return bySource.get(source).has(Pace.SILENT)
        && (others.has(Pace.REPLAYS) || (others.has(Pace.OLD) && !others.has(Pace.LIVE)));
  }

  private Pace allBut(int source) {
    return sources()
        .filter(other -> other != source)
        .mapToObj(bySource::get)
        .reduce(Pace.NOTHING, Pace::and);
  }

  private IntStream sources() {
    return IntStream.range(0, bySource.size());
  }

  int bytes() {
    return 1 + bySource.size() * Pace.BYTES;
  }

  ByteBuffer write(ByteBuffer out) {
    out.put((byte) bySource.size());
    bySource.forEach(pace -> out.put((byte) pace.flags).putLong(pace.settledMs));
    return out;
  }

  static SourcePaces read(ByteBuffer in) {
    List<Pace> bySource = new ArrayList<>();
    for (int left = in.get(); left > 0; left--) {
      bySource.add(new Pace(in.get(), in.getLong()));
    }
    return new SourcePaces(bySource);
  }
}
