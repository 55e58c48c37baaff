package takt.engine.log;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import takt.engine.meta.Scope;
import takt.store.BlockRef;
import takt.store.Blocks;

/**
 * Says whether a full layer is known to be whole, and finds that out in the background if it is
 * not. A layer is whole if a holder has just read each of its chunks. Used on the loop.
 */
public final class LayerChecks implements Predicate<Checkpoint> {
  /** The holders of a layer that failed may only have been down. */
  private static final long RETRY_MS = 60_000;

  /** An index that takes longer to fetch counts as missing. */
  private static final long INDEX_MS = 10_000;

  private final Scope scope;
  private final Blocks blocks;
  private final Runnable checked;
  private final Set<Long> whole = new HashSet<>();
  private final Map<Long, Long> failedAtMs = new HashMap<>();
  private boolean busy;

  /**
   * @param checked called whenever a check has ended
   */
  public LayerChecks(Scope scope, Blocks blocks, Runnable checked) {
    this.scope = scope;
    this.blocks = blocks;
    this.checked = checked;
  }

  public boolean isBusy() {
    return busy;
  }

  /** Forgets the layers that are no longer kept. */
  public void keepTo(Head head) {
    whole.removeIf(batch -> !head.keepsLayer(batch));
    failedAtMs.values().removeIf(atMs -> scope.millis() - atMs >= RETRY_MS);
  }

  @Override
  public boolean test(Checkpoint full) {
    if (!busy && !whole.contains(full.batch()) && !failedAtMs.containsKey(full.batch())) {
      busy = true;
      check(full, 0);
    }
    return whole.contains(full.batch());
  }

  /** Fetches the list of a layer's chunks. Empty if its index is out of reach. */
  public static void chunksOf(
      Scope scope,
      Blocks blocks,
      Checkpoint.Layer layer,
      Consumer<Optional<List<BlockRef>>> found) {
    Scope fetching = scope.child();
    fetching.after(
        INDEX_MS,
        () -> {
          fetching.close();
          found.accept(Optional.empty());
        });
    new LogReader(fetching, blocks, layer.index().id().job())
        .fetch(
            layer.index(),
            Checkpoint.Index.FORMAT,
            index -> {
              fetching.close();
              found.accept(Optional.of(index.chunks()));
            });
  }

  /** Checks a base's layers from this place on. */
  private void check(Checkpoint full, int place) {
    List<Checkpoint.Layer> later = full.layersAfter(place);
    Consumer<Boolean> goOn =
        isWhole -> {
          if (isWhole && !later.isEmpty()) {
            check(full, place + 1);
          } else {
            ended(full, isWhole);
          }
        };
    chunksOf(
        scope,
        blocks,
        full.layers().get(place),
        found ->
            found
                .map(chunks -> new Checkpoint.Index(chunks).chunksUnder(later))
                .ifPresentOrElse(
                    chunks -> blocks.check(chunks, scope::isOpen, scope.guarded(goOn)),
                    () -> ended(full, false)));
  }

  private void ended(Checkpoint full, boolean isWhole) {
    busy = false;
    if (isWhole) {
      whole.add(full.batch());
    } else {
      failedAtMs.put(full.batch(), scope.millis());
    }
    checked.run();
  }
}
