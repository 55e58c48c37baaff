package takt.runtime.input;

import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import takt.runtime.Routing;

/**
 * The partitions that a job reads. Partition p of source s has the number {@code 10,000 * s + p},
 * so numbers, key groups and the order of records stay as they are when any source grows.
 *
 * @param counts how many each source has, in the order of their declaration
 */
public record PartitionSet(List<Integer> counts) {
  /** How many partitions a source may have, unless it is its job's only one. */
  public static final int STRIDE = 10_000;

  public static final int MAX_SOURCES = 32;

  public static PartitionSet of(int count) {
    return new PartitionSet(List.of(count));
  }

  public static int number(int source, int partition) {
    return source * STRIDE + partition;
  }

  /** The source that a partition belongs to, in a job with so many. */
  public static int sourceOf(int number, int sources) {
    return sources == 1 ? 0 : number / STRIDE;
  }

  /** In rising order. */
  public IntStream numbers() {
    return IntStream.range(0, counts.size())
        .flatMap(source -> IntStream.range(number(source, 0), number(source, count(source))));
  }

  /** The key groups that read these partitions. */
  public BitSet groups(int keyGroups) {
    BitSet groups = new BitSet();
    numbers().forEach(partition -> groups.set(Routing.groupOfPartition(partition, keyGroups)));
    return groups;
  }

  public int count(int source) {
    return source < counts.size() ? counts.get(source) : 0;
  }

  public int size() {
    return counts.stream().mapToInt(count -> count).sum();
  }

  public PartitionSet union(PartitionSet other) {
    return new PartitionSet(
        IntStream.range(0, Math.max(counts.size(), other.counts.size()))
            .mapToObj(source -> Math.max(count(source), other.count(source)))
            .toList());
  }
}
