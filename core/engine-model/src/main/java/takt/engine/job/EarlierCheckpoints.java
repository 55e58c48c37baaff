package takt.engine.job;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Some checkpoints that an archive had before the described one, with the same code. A replica gets
 * objects in any order, so it may have the description and only one of these whole. The archive
 * itself does not keep their packs.
 *
 * @param checkpoints newest first
 * @param packs those of their states that the description does not name
 * @param parameters the values from the oldest of them up to the described one
 * @param files copies of the jar and of parameters' files that the description does not name
 */
public record EarlierCheckpoints(
    List<One> checkpoints, List<Pack> packs, List<Parameter> parameters, List<Copy> files) {
  private static final EarlierCheckpoints NONE =
      new EarlierCheckpoints(List.of(), List.of(), List.of(), List.of());

  /** Every description repeats them all. */
  private static final int MOST = 8;

  /** S3 replicates nearly all objects within a quarter of this. */
  private static final long LISTED_MS = 3_600_000;

  /** A restored job's record must hold all values since its checkpoint. */
  private static final int MOST_PARAMETER_CHARS = JobRecord.MAX_BYTES / 2;

  /** One checkpoint, which was the described one until that time. */
  public record One(
      long untilMs, Descent descent, long firstIteration, Export.Point point, List<Part> state) {
    static One of(Export description, long untilMs) {
      return new One(
          untilMs,
          description.descent(),
          description.firstIteration(),
          description.point(),
          description.packsOf(Pack.STATE).stream()
              .filter(pack -> pack.passedOver().cardinality() < pack.blocks().size())
              .map(pack -> new Part(pack.name(), pack.passedOver()))
              .toList());
    }
  }

  /** What one checkpoint takes of a pack; see {@link Pack#passedOver}. */
  public record Part(String pack, BitSet passedOver) {}

  /** All packs of one file. */
  public record Copy(List<Pack> packs) {
    String file() {
      return packs.get(0).file();
    }
  }

  /** A description with the earlier checkpoints that it has in the place of the one before. */
  public static Export carriedOver(Export before, Export next) {
    if (!hasSameBatches(before, next)) {
      return next;
    }
    List<One> all = new ArrayList<>(of(before).checkpoints);
    One last = One.of(before, next.exportedAtMs());
    if (!last.descent.equals(next.descent()) || !last.state.equals(One.of(next, 0).state)) {
      all.add(0, last);
    }
    long batch = next.descent().checkpointBatch();
    all.removeIf(
        one ->
            one.point.batch() > batch
                || next.exportedAtMs() - one.untilMs > LISTED_MS
                || valuesBetween(one, before, next).stream().mapToInt(p -> p.json().length()).sum()
                    > MOST_PARAMETER_CHARS);
    if (all.isEmpty()) {
      return next;
    }
    thinOut(all, batch);
    List<Parameter> values = valuesBetween(all.get(all.size() - 1), before, next);
    Set<String> needed =
        filesOf(Stream.concat(values.stream(), next.parameters().stream()).toList())
            .collect(Collectors.toSet());
    Map<String, Pack> unnamed = statePacksOf(before);
    next.packs().forEach(pack -> unnamed.remove(pack.name()));
    EarlierCheckpoints earlier =
        new EarlierCheckpoints(
            List.copyOf(all),
            all.stream()
                .flatMap(one -> one.state.stream().map(Part::pack))
                .distinct()
                .flatMap(name -> Stream.ofNullable(unnamed.get(name)))
                .toList(),
            values,
            copiesOf(before)
                .filter(copy -> needed.contains(copy.file()))
                .filter(copy -> !copy.packs.equals(next.packsOf(copy.file())))
                .distinct()
                .toList());
    return next.with(requireNonNull(next.growth()).with(earlier));
  }

  /**
   * The export that a store has of a description: its newest whole checkpoint, with every later
   * value of the parameters. If none is whole, it is the described one, whose reader names what is
   * missing.
   */
  public static Export newestWhole(Export described, Predicate<Pack> isWhole) {
    return Stream.concat(Stream.of(One.of(described, 0)), of(described).checkpoints.stream())
        .flatMap(one -> exportAt(one, described, isWhole).stream())
        .findFirst()
        .orElse(described);
  }

  private static Optional<Export> exportAt(One one, Export described, Predicate<Pack> isWhole) {
    List<Parameter> values = valuesAfter(one, described);
    List<Pack> packs = new ArrayList<>();
    for (String file : filesOf(values).toList()) {
      copiesOf(described)
          .filter(copy -> copy.file().equals(file))
          .min(Comparator.comparing(copy -> !copy.packs.stream().allMatch(isWhole)))
          .ifPresent(copy -> packs.addAll(copy.packs));
    }
    Map<String, Pack> known = statePacksOf(described);
    for (Part part : one.state) {
      Pack pack = requireNonNull(known.get(part.pack));
      packs.add(new Pack(part.pack, Pack.STATE, pack.blocks(), part.passedOver));
    }
    if (!packs.stream().allMatch(isWhole)) {
      return Optional.empty();
    }
    described.packsOf(Pack.LINEAGE).stream().filter(isWhole).forEach(packs::add);
    return Optional.of(
        new Export(
            described.job(),
            described.jobId(),
            described.exportedAtMs(),
            described.settled() && one.descent.equals(described.descent()),
            one.descent,
            described.code(),
            described.source(),
            described.sink(),
            described.intervalMs(),
            described.keyGroups(),
            one.firstIteration,
            one.point.cuts(),
            one.point.carry(),
            values,
            Pack.chunksOf(packs),
            described.connectors(),
            one.point.counts(),
            packs,
            one.point.landmarks(),
            requireNonNull(described.growth()).with(null)));
  }

  /**
   * A restored job makes its original's batches, unless it has moved to a mirror or to other sinks.
   */
  private static boolean hasSameBatches(Export before, Export next) {
    return before.jobId() == next.jobId()
        ? requireNonNull(before.growth()).revision() == requireNonNull(next.growth()).revision()
        : before.code().jarChecksum() == next.code().jarChecksum()
            && before.code().shape().equals(next.code().shape())
            && before.source().identity().equals(next.source().identity())
            && before.sink().equals(next.sink());
  }

  /** Drops the one that leaves the smallest gap for its age, so that the gaps grow with the age. */
  private static void thinOut(List<One> all, long newest) {
    if (all.size() > MOST) {
      double[] ages = all.stream().mapToDouble(one -> newest - one.point.batch() + 1.0).toArray();
      int least =
          IntStream.range(2, MOST)
              .boxed()
              .min(Comparator.comparing(place -> ages[place + 1] / ages[place - 1]))
              .orElseThrow();
      all.remove(least);
    }
  }

  /** What the batches after a checkpoint need beyond the values of the next description. */
  private static List<Parameter> valuesBetween(One one, Export before, Export next) {
    long first = next.descent().checkpointBatch() + 1;
    List<Parameter> values = new ArrayList<>(valuesAfter(one, before));
    values.removeIf(value -> value.fromBatch() >= first);
    Set<String> lasting = Parameter.valuesAt(next.parameters(), first).keySet();
    for (String name : Parameter.valuesAt(values, first).keySet()) {
      if (!lasting.contains(name)) {
        values.add(new Parameter(name, "", first));
      }
    }
    values.removeAll(next.parameters());
    return values;
  }

  private static List<Parameter> valuesAfter(One one, Export described) {
    if (one.descent.equals(described.descent())) {
      return described.parameters();
    }
    List<Parameter> all = new ArrayList<>(of(described).parameters);
    all.addAll(described.parameters());
    all.sort(Comparator.comparing(Parameter::fromBatch));
    return Parameter.neededFrom(all, one.point.batch() + 1);
  }

  private static Stream<String> filesOf(List<Parameter> values) {
    return Stream.concat(
        Stream.of(Pack.JAR),
        values.stream().map(Parameter::json).filter(StoredFile::isReference).distinct());
  }

  private static Stream<Copy> copiesOf(Export described) {
    return Stream.concat(
            filesOf(described.parameters()).map(file -> new Copy(described.packsOf(file))),
            of(described).files.stream())
        .filter(copy -> !copy.packs.isEmpty());
  }

  private static Map<String, Pack> statePacksOf(Export described) {
    Map<String, Pack> byName = new HashMap<>();
    of(described).packs.forEach(pack -> byName.put(pack.name(), pack));
    described.packsOf(Pack.STATE).forEach(pack -> byName.put(pack.name(), pack));
    return byName;
  }

  private static EarlierCheckpoints of(Export described) {
    return requireNonNullElse(requireNonNull(described.growth()).earlier(), NONE);
  }
}
