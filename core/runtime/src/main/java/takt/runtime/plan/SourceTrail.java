package takt.runtime.plan;

import java.util.List;
import java.util.stream.Stream;

/**
 * The sources that a stream's records come from. A set of sources has a bit for each.
 *
 * @param strands a set for each stream that was united into this one
 * @param rejoined whether one source's records can come more than one way
 */
record SourceTrail(List<Long> strands, boolean rejoined) {
  static SourceTrail of(int source) {
    return new SourceTrail(List.of(1L << source), false);
  }

  long sources() {
    return strands.stream().reduce(0L, (some, others) -> some | others);
  }

  SourceTrail unitedWith(SourceTrail other) {
    return new SourceTrail(
        Stream.concat(strands.stream(), other.strands.stream()).distinct().toList(),
        isRejoinedWith(other));
  }

  /** Of a step that takes both streams, and may give the times of either. */
  SourceTrail connectedWith(SourceTrail other) {
    return new SourceTrail(List.of(sources() | other.sources()), isRejoinedWith(other));
  }

  private boolean isRejoinedWith(SourceTrail other) {
    return rejoined || other.rejoined || (sources() & other.sources()) != 0;
  }

  /** The sources of those strands that have none of the given ones. */
  long sourcesApartFrom(long given) {
    return strands.stream()
        .filter(set -> (set & given) == 0)
        .reduce(0L, (some, others) -> some | others);
  }
}
