package takt.client;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import takt.base.Messenger;
import takt.base.Roster;
import takt.base.World;
import takt.engine.log.Checkpoint;
import takt.engine.log.StateRequests.Lost;
import takt.engine.log.StateRequests.Progress;
import takt.store.BlockId;

/**
 * What a client has found out about checkpoints that lack a block, and what has been made in their
 * place. It outlasts one {@link JobHistory}, since a read starts anew after a loss. Thread-safe.
 */
final class LostCheckpoints {
  /** Workers that were down may be back after this long. */
  private static final long MEMORY_NANOS = TimeUnit.MINUTES.toNanos(10);

  private final World world;
  private final Messenger messenger;
  private final Map<Lost, Progress> answers = new ConcurrentHashMap<>();

  /** By job and layer. */
  private final Map<Lost, Long> lostAtNanos = new ConcurrentHashMap<>();

  /** Call it on the loop. */
  LostCheckpoints(World world, Messenger messenger) {
    this.world = world;
    this.messenger = messenger;
    messenger.on(Progress.class, (from, progress) -> heard(progress));
  }

  void note(BlockId block) {
    long nowNanos = System.nanoTime();
    lostAtNanos.values().removeIf(atNanos -> nowNanos - atNanos > MEMORY_NANOS);
    lostAtNanos.put(new Lost(block.job(), block.batch()), nowNanos);
  }

  boolean isLost(List<Checkpoint.Layer> layers) {
    return layers.stream()
        .map(layer -> lostAtNanos.get(of(layer)))
        .anyMatch(atNanos -> atNanos != null && System.nanoTime() - atNanos <= MEMORY_NANOS);
  }

  /** The layers that were made in the place of these, or else these. */
  List<Checkpoint.Layer> bestOf(List<Checkpoint.Layer> layers) {
    Progress answer = layers.isEmpty() ? null : answers.get(of(layers.get(layers.size() - 1)));
    return answer == null || answer.made().isEmpty() ? layers : answer.made();
  }

  /**
   * Asks a worker to make a job's last checkpoint again, and gives what was last heard of that.
   *
   * @param failed layers that lack a block, and so are no answer
   */
  Progress ask(Lost lost, List<Checkpoint.Layer> failed, Roster roster) {
    int[] up = roster.seats(standing -> standing == Roster.Standing.UP);
    if (up.length > 0) {
      String address = roster.member(up[Math.floorMod(lost.job(), up.length)]).address();
      world.loop().execute(() -> messenger.send(address, lost));
    }
    // A refusal is told once, since the next try may succeed.
    Progress answer = answers.getOrDefault(lost, new Progress(lost, List.of(), ""));
    if (answer.made().isEmpty() || answer.made().equals(failed)) {
      answers.remove(lost, answer);
      return new Progress(lost, List.of(), answer.refusal());
    }
    return answer;
  }

  private void heard(Progress progress) {
    if (!progress.made().isEmpty() || !progress.refusal().isEmpty()) {
      answers.put(progress.lost(), progress);
    }
  }

  private static Lost of(Checkpoint.Layer layer) {
    return new Lost(layer.index().id().job(), layer.index().id().batch());
  }
}
