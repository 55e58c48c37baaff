package takt.engine.coordinator.archive;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import takt.engine.job.ArchiveStore;
import takt.engine.job.Export;
import takt.engine.job.Growth;
import takt.engine.job.Pack;

/**
 * Deletes the packs that a stored description shows to be dead. Those stay dead by all later ones,
 * so a sweep does no harm however late it comes, also from a job that has lost the archive.
 */
final class Sweep {
  private Sweep() {}

  /**
   * A pack is dead if the description does not name it, and it is a former owner's, or was named
   * before the described checkpoint. Nothing else in the store is ever deleted.
   */
  static Predicate<String> deadBy(Export description) {
    Growth growth = requireNonNull(description.growth());
    Set<String> named = description.packs().stream().map(Pack::name).collect(Collectors.toSet());
    Predicate<Pack.Origin> isPast =
        origin ->
            (origin.job() == growth.owner() && origin.job() == description.jobId())
                ? origin.nextBatch() <= description.descent().checkpointBatch()
                : LongStream.of(growth.formerOwners()).anyMatch(former -> former == origin.job());
    return name -> !named.contains(name) && Pack.Origin.of(name).filter(isPast).isPresent();
  }

  /**
   * Blocks, and gives the packs of the latest description that are missing or cut short.
   *
   * @param earlier a description that no reader should still need anything from before
   */
  static List<Pack> run(ArchiveStore store, @Nullable Export earlier, Export latest)
      throws IOException {
    Map<String, Long> sizes = store.list(Pack.FOLDER);
    if (earlier != null) {
      for (String name : sizes.keySet().stream().filter(deadBy(earlier)).sorted().toList()) {
        store.delete(name);
      }
    }
    return latest.packs().stream().filter(pack -> !pack.isWholeAmong(sizes)).toList();
  }
}
