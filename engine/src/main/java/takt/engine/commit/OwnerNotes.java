package takt.engine.commit;

import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.IntStream;
import takt.base.Wire;
import takt.engine.log.Owners;
import takt.engine.plan.Layout;

/**
 * Says which manifests name the {@link Owners}: an attempt's first, and the first after each
 * checkpoint. So a replay meets them before any batch, wherever it starts.
 */
final class OwnerNotes {
  private static final byte[] NONE = {};

  private final byte[] packed;
  private final NavigableSet<Long> dueAfter = new TreeSet<>();

  OwnerNotes(Layout layout, long committed) {
    packed =
        Wire.pack(
            new Owners(
                IntStream.range(0, layout.laneOfGroup().length)
                    .map(layout::seatOfGroup)
                    .toArray()));
    dueAfter.add(committed);
  }

  void checkpointOrdered(long batch) {
    dueAfter.add(batch);
  }

  /** The note for the next batch that has been run. */
  byte[] take(long batch) {
    if (dueAfter.lower(batch) == null) {
      return NONE;
    }
    dueAfter.headSet(batch).clear();
    return packed;
  }
}
