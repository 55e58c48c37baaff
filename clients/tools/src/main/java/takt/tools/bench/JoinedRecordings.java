package takt.tools.bench;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import takt.tools.bench.Recording.Seen;

/** Makes one recording of those of readers that shared a job's rows. */
final class JoinedRecordings {
  private JoinedRecordings() {}

  /** A batch is seen once the last reader has its part, and its digest is the sum of theirs. */
  static Recording of(List<Recording> given) {
    List<Recording> parts =
        given.stream().sorted(Comparator.comparingInt(part -> part.shard().index())).toList();
    requireOneRun(parts);
    Recording first = parts.get(0);
    List<Seen> batches = new ArrayList<>();
    int seenByAll = parts.stream().mapToInt(part -> part.batches().size()).min().orElseThrow();
    List<String> problems = new ArrayList<>();
    parts.forEach(part -> problems.addAll(part.problems()));
    for (int index = 0; index < seenByAll; index++) {
      Seen joined = first.batches().get(index);
      for (Recording part : parts.subList(1, parts.size())) {
        Seen its = part.batches().get(index);
        if (its.batch() != joined.batch() || its.committedAtMs() != joined.committedAtMs()) {
          problems.add("shard %s saw another batch %d".formatted(part.shard(), joined.batch()));
        }
        joined = join(joined, its);
      }
      batches.add(joined);
    }
    return new Recording(
        first.version(),
        first.workload(),
        first.setup(),
        first.submittedAtMicros(),
        first.originMs(),
        first.whole(),
        Shard.ALL,
        batches,
        first.events(),
        first.usage(),
        problems);
  }

  private static void requireOneRun(List<Recording> parts) {
    Recording first = parts.get(0);
    int count = first.shard().count();
    List<Shard> shards = parts.stream().map(Recording::shard).toList();
    if (shards.size() != count
        || !shards.equals(IntStream.range(0, count).mapToObj(i -> new Shard(i, count)).toList())) {
      throw new IllegalArgumentException(
          "the recordings are of the shards " + shards + "; give --check each shard's once");
    }
    if (parts.stream().anyMatch(part -> !part.workload().equals(first.workload()))) {
      throw new IllegalArgumentException(
          "the recordings are of different workloads; give every reader the same options");
    }
  }

  private static Seen join(Seen a, Seen b) {
    return new Seen(
        a.batch(),
        a.records(),
        a.digest() + b.digest(),
        a.closedAtMs(),
        a.committedAtMs(),
        Math.max(a.seenAtMicros(), b.seenAtMicros()),
        Math.max(a.commitSeenAtMicros(), b.commitSeenAtMicros()));
  }
}
