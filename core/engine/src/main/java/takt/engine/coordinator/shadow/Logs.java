package takt.engine.coordinator.shadow;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import takt.engine.log.Checkpoint;
import takt.engine.log.Head;
import takt.engine.log.LogReader;
import takt.engine.log.Manifest;
import takt.engine.meta.Countdown;
import takt.engine.meta.MetastoreCalls;
import takt.engine.meta.MetastorePaths;
import takt.engine.meta.Scope;
import takt.store.BlockRef;
import takt.store.Blocks;

/** Reads the logs of a live job and its shadow, for as long as a promotion lasts. */
record Logs(Scope scope, Blocks blocks, long liveId, long shadowId) {
  /** Gives no answer for a job that has been deleted. */
  void head(long job, Consumer<Head> answer) {
    new MetastoreCalls(scope)
        .latest(
            MetastorePaths.head(job),
            found -> {
              if (found != null) {
                answer.accept(Head.FORMAT.decode(found.data()));
              }
            });
  }

  /** For a batch that both have committed. */
  void seam(long batch, Consumer<Seam> answer) {
    manifest(
        liveId,
        batch,
        live -> manifest(shadowId, batch, its -> answer.accept(new Seam(live, its))));
  }

  /** The chunks of a checkpoint of the shadow's, in the order to restore them in. */
  void chunks(List<Checkpoint.Layer> layers, Consumer<List<BlockRef>> answer) {
    List<List<BlockRef>> byLayer = new ArrayList<>(Collections.nCopies(layers.size(), List.of()));
    Runnable one =
        Countdown.of(
            layers.size(), () -> answer.accept(byLayer.stream().flatMap(List::stream).toList()));
    for (int i = 0; i < layers.size(); i++) {
      int place = i;
      LogReader.ofLineage(scope, blocks, shadowId)
          .fetch(
              layers.get(place).index(),
              Checkpoint.Index.FORMAT,
              index -> {
                byLayer.set(place, index.chunksUnder(layers.subList(place + 1, layers.size())));
                one.run();
              });
    }
  }

  private void manifest(long job, long batch, Consumer<Manifest> answer) {
    LogReader.ofLineage(scope, blocks, job)
        .readLatest(
            batch,
            result -> {
              if (!(result instanceof LogReader.Batches batches)) {
                throw new IllegalArgumentException(
                    "batch " + batch + " is no longer kept; try again");
              }
              answer.accept(batches.manifests().get(0));
            });
  }
}
