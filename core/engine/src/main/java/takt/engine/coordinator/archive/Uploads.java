package takt.engine.coordinator.archive;

import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import takt.engine.job.Pack;
import takt.store.BlockRef;

/**
 * Names the packs that an archive is to have, and knows which of them it has.
 *
 * <p>A description is the positive record on which packs are deleted: see {@link Sweep}. So a name
 * is given up before a description is written by which it is dead.
 */
final class Uploads {
  private final Errands errands;
  private final Runnable changed;
  private final Map<List<BlockRef>, String> names = new HashMap<>();
  private final Set<String> stored = new HashSet<>();

  /** {@code changed} hears when the last wanted pack of a file is stored. */
  Uploads(Errands errands, Runnable changed) {
    this.errands = errands;
    this.changed = changed;
  }

  /** Starts from a description that was read. */
  void resetTo(List<Pack> described) {
    names.clear();
    stored.clear();
    described.forEach(this::has);
  }

  void has(Pack pack) {
    names.put(pack.blocks(), pack.name());
    stored.add(pack.name());
  }

  void lacks(Pack pack) {
    stored.remove(pack.name());
  }

  boolean isStored(Pack pack) {
    return stored.contains(pack.name());
  }

  /** Whether a pack has failed, and is being tried again. */
  boolean isStuck() {
    return !errands.trouble().isEmpty();
  }

  /** A pack keeps the name that it has had. */
  List<Pack> name(List<Pack> packs, Pack.Origin ifNew) {
    return packs.stream()
        .map(
            pack ->
                pack.named(names.computeIfAbsent(pack.blocks(), any -> pack.named(ifNew).name())))
        .toList();
  }

  /** Has these named packs stored, in this order, and forgets all others that are not described. */
  void want(List<Pack> packs, List<Pack> described) {
    Set<String> wanted =
        Stream.concat(packs.stream(), described.stream())
            .map(Pack::name)
            .collect(Collectors.toSet());
    forget(name -> !wanted.contains(name));
    Map<String, List<Pack>> lacking =
        packs.stream()
            .filter(pack -> !isStored(pack))
            .collect(Collectors.groupingBy(Pack::file, LinkedHashMap::new, Collectors.toList()));
    for (List<Pack> file : lacking.values()) {
      file.forEach(pack -> errands.add(pack, new BitSet(), () -> carried(pack, file)));
    }
    errands.keepTo(packs);
  }

  private void carried(Pack pack, List<Pack> file) {
    if (pack.name().equals(names.get(pack.blocks()))) {
      stored.add(pack.name());
    }
    if (file.stream().allMatch(this::isStored)) {
      changed.run();
    }
  }

  void forget(Predicate<String> name) {
    names.values().removeIf(name);
    stored.removeIf(name);
  }
}
