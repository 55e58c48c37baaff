package takt.engine.commit;

import java.util.ArrayList;
import java.util.List;
import takt.engine.log.Manifest;
import takt.store.Winners;

/** Which twin's output the latest manifests name, so that holders can let the other's go. */
final class RecentWinners {
  private List<Winners> latest = List.of();

  /**
   * The winners of the last 64 to 128 batches. They are repeated in all news, so a worker may miss
   * some.
   */
  List<Winners> latest() {
    return latest;
  }

  void committed(Manifest manifest) {
    if (!manifest.blocks().isEmpty()) {
      Winners won = Winners.of(manifest.blocks().get(0).id().fence(), manifest.batch());
      List<Winners> next = new ArrayList<>(latest);
      next.removeIf(known -> known.isLike(won) || known.window() < won.window() - 1);
      next.add(latest.stream().filter(won::isLike).reduce(won, Winners::joined));
      latest = next;
    }
  }

  void clear() {
    latest = List.of();
  }
}
