package takt.server.job;

import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import takt.api.connector.MirroredLogs;
import takt.api.connector.Position;
import takt.api.connector.SourceProvider;
import takt.engine.coordinator.job.SkipChange;
import takt.engine.job.Endpoint;
import takt.engine.job.Export;
import takt.engine.job.JobLoader;
import takt.engine.job.Parameter;
import takt.runtime.Skip;
import takt.runtime.input.CombinedSource;
import takt.runtime.input.PartitionSet;

/** Lets a job from an export go on in mirrors of its sources. Calls block. */
final class Mirrors {
  private Mirrors() {}

  /** See {@link Export#landmarks}. */
  static List<String> landmarks(Endpoint source, List<Position> cuts) throws IOException {
    List<String> all = new ArrayList<>();
    for (Endpoint.Member part : source.parts()) {
      List<Position> its = CombinedSource.byMember(cuts).get(all.size());
      MirroredLogs provider = providerOf(part);
      all.add(provider == null || its == null ? "" : provider.landmarks(part.pinned(), its));
    }
    return all;
  }

  /**
   * Null if no source is a mirror.
   *
   * @param addresses one for each part of the source
   */
  static JobLoader.@Nullable Moved find(Export from, Endpoint source, List<String> addresses)
      throws IOException {
    Map<Integer, Position> cuts = new TreeMap<>();
    from.cuts().forEach(at -> cuts.put(at.partition(), at));
    Map<String, String> identity = new TreeMap<>(from.source().identity());
    Set<Integer> moved = new HashSet<>();
    List<String> notices = new ArrayList<>();
    for (int index = 0; index < addresses.size(); index++) {
      Endpoint.Member part = source.parts().get(index);
      MirroredLogs provider = providerOf(part);
      String landmarks = index < from.landmarks().size() ? from.landmarks().get(index) : "";
      List<Position> before = CombinedSource.byMember(from.cuts()).getOrDefault(index, List.of());
      if (provider == null) {
        continue;
      }
      Optional<List<Position>> found =
          landmarks.isEmpty() || before.isEmpty()
              ? Optional.empty()
              : provider.find(addresses.get(index), part.pinned(), before, landmarks, notices::add);
      String copy = identity.get(CombinedSource.nameInIdentity(index, provider.nameOfCopy()));
      if (found.isEmpty() && copy != null && !hasLoadedAll(from)) {
        provider.requireInput(part.pinned(), copy, before);
      }
      if (found.isPresent() && !provider.acceptsLostSkips(addresses.get(index))) {
        int place = index;
        refuseSkips(
            from,
            found.get().stream()
                .map(at -> PartitionSet.number(place, at.partition()))
                .collect(toSet()));
      }
      for (Position at : found.orElse(List.of())) {
        int partition = PartitionSet.number(index, at.partition());
        cuts.put(partition, new Position(partition, at.offset(), at.mark()));
        moved.add(partition);
        identity.remove(CombinedSource.nameInIdentity(index, provider.nameOfCopy()));
      }
    }
    if (moved.isEmpty()) {
      return null;
    }
    long first = from.descent().firstBatch();
    notices.add(
        ("the job goes on in a mirror of its input. Batches up to %d are final. From batch %d on, which opened at %s, decisions that job '%s' has made are made again;"
                + " they have the mirror's offsets, and a record that was late may get another. What the mirror gets from now on is not searched for repeats")
            .formatted(
                first - 1,
                first,
                Instant.ofEpochMilli(from.descent().originMs() + first * from.intervalMs()),
                from.job()));
    List<Parameter> parameters =
        from.parameters().stream().filter(one -> !skipsIn(moved, one)).toList();
    comingSkips(from, moved)
        .forEach(
            skip ->
                notices.add(
                    "the skip of "
                        + skip
                        + " names an offset of the former input, so that record is run again; skip it anew if it holds the job"));
    return new JobLoader.Moved(List.copyOf(cuts.values()), identity, parameters, notices);
  }

  private static void refuseSkips(Export from, Set<Integer> moved) {
    List<String> skips = comingSkips(from, moved);
    if (!skips.isEmpty()) {
      throw new IllegalArgumentException(
          ("the exported job skips the records %s, whose offsets in a mirror are unknown, so they would be run. Submit a new job with a start= after them and a new sink."
                  + " If they are records that hold the job, add accept=lost_skips to the address instead, and skip each anew")
              .formatted(skips));
    }
  }

  /** The skips of records that the job has yet to read in these partitions. */
  private static List<String> comingSkips(Export from, Set<Integer> partitions) {
    return from.parameters().stream()
        .filter(one -> skipsIn(partitions, one))
        .flatMap(one -> Skip.ofParameter(one.name()).stream())
        .filter(skip -> !SkipChange.isBefore(skip, from.cuts()))
        .map(Skip::text)
        .distinct()
        .toList();
  }

  /** An iterative job then has its input in its state, and its checkpoint may have no cuts. */
  private static boolean hasLoadedAll(Export from) {
    return from.firstIteration() >= 0
        && from.descent().checkpointBatch() + 1 >= from.firstIteration();
  }

  /** Such a skip would now hit another record. */
  private static boolean skipsIn(Set<Integer> partitions, Parameter parameter) {
    return Skip.ofParameter(parameter.name())
        .filter(skip -> skip instanceof Skip.Input input && partitions.contains(input.partition()))
        .isPresent();
  }

  private static @Nullable MirroredLogs providerOf(Endpoint.Member part) {
    return CompiledJob.providers(SourceProvider.class, Mirrors.class.getClassLoader()).stream()
        .filter(one -> one instanceof MirroredLogs && one.scheme().equals(part.scheme()))
        .map(MirroredLogs.class::cast)
        .findAny()
        .orElse(null);
  }
}
