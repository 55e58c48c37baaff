package takt.engine.coordinator;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import takt.engine.log.Checkpoint;
import takt.engine.log.Head;
import takt.engine.log.LogReader;
import takt.engine.log.Manifest;
import takt.engine.meta.Countdown;

/**
 * What a rebuild needs of the log: the checkpoint's indexes, and the manifests from its batch on.
 * After a loss it is read while the workers stop.
 */
final class History {
  private final LogReader log;
  private final Head head;
  private final Checkpoint.Index[] indexes;
  private final List<Manifest> manifests = new ArrayList<>();
  private final Runnable arrived;
  private BiConsumer<List<Checkpoint.Index>, List<Manifest>> done = (unused, alsoUnused) -> {};
  private boolean reading;

  History(LogReader log, Head head) {
    this.log = log;
    this.head = head;
    indexes = new Checkpoint.Index[head.checkpoint().layers().size()];
    arrived =
        Countdown.of(indexes.length + 2, () -> done.accept(Arrays.asList(indexes), manifests));
  }

  void read() {
    if (reading) {
      return;
    }
    reading = true;
    for (int i = 0; i < indexes.length; i++) {
      int layer = i;
      log.fetch(
          head.checkpoint().layers().get(layer).index(),
          Checkpoint.Index.FORMAT,
          index -> {
            indexes[layer] = index;
            arrived.run();
          });
    }
    log.readAll(
        head,
        Math.max(0, head.checkpoint().batch()),
        head.committed(),
        all -> {
          manifests.addAll(all);
          arrived.run();
        });
  }

  /** May be called once. */
  void whenRead(BiConsumer<List<Checkpoint.Index>, List<Manifest>> action) {
    done = action;
    read();
    arrived.run();
  }
}
