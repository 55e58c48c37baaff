package takt.engine.shuffle;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import takt.base.Message;
import takt.base.MessageCodec;
import takt.engine.log.Holdup;
import takt.runtime.ShuffleBuffer;

/**
 * One all-to-all exchange of shuffle buffers, with a frame to each neighbour in each hop. The
 * shuffle buffers may be of many batches. A note rides along, so that every worker gets the merge
 * of all workers' notes.
 */
public final class Shuffle<N extends Record> {
  /** A shuffle buffer and its batch, which is the shuffle's own or a later one. */
  public record Dated(long batch, ShuffleBuffer shuffleBuffer) {}

  /**
   * A worker's note.
   *
   * @param merge must be idempotent too, since a note may arrive on several ways
   */
  public record Rider<N extends Record>(Class<N> type, N own, BinaryOperator<N> merge) {}

  /**
   * The shuffle buffers for this worker's lanes, valid until the shuffle's batch is forgotten.
   *
   * @param frames how many this worker sent
   * @param note the same on every worker
   */
  public record Delivery<N>(List<Dated> dated, int frames, Holdup slowest, N note) {
    public List<ShuffleBuffer> shuffleBuffers() {
      return dated.stream().map(Dated::shuffleBuffer).toList();
    }
  }

  /** Whether any worker has set shuffle buffers aside for the stage's second round. */
  @Message(tag = 71)
  public record Splits(boolean any) {}

  private final FrameTransport transport;
  private final ShuffleRoutes routes;
  private final long batch;
  private final long firstKey;
  private final Rider<N> rider;
  private final Consumer<Delivery<N>> done;
  private Holdup slowest = Holdup.NONE;
  private N note;

  private Shuffle(
      FrameTransport transport, long firstKey, Rider<N> rider, Consumer<Delivery<N>> done) {
    this.transport = transport;
    this.firstKey = firstKey;
    this.rider = rider;
    this.done = done;
    routes = transport.routes();
    batch = FrameKeys.batchOf(firstKey);
    note = rider.own();
  }

  /**
   * Sends this worker's shuffle buffers, and calls back when all others' have come.
   *
   * @param key see {@link FrameKeys#shuffle}
   */
  public static <N extends Record> void exchange(
      FrameTransport transport,
      long key,
      List<Dated> made,
      Rider<N> rider,
      Consumer<Delivery<N>> done) {
    new Shuffle<>(transport, key, rider, done).start(made);
  }

  /** Exchanges {@link Bundles}, which name their batches themselves. */
  public static void exchangeBundles(
      FrameTransport transport,
      long key,
      List<ShuffleBuffer> bundles,
      boolean splits,
      Consumer<Delivery<Splits>> done) {
    exchange(
        transport,
        key,
        bundles.stream().map(bundle -> new Dated(FrameKeys.batchOf(key), bundle)).toList(),
        new Rider<>(Splits.class, new Splits(splits), (a, b) -> a.any() ? a : b),
        done);
  }

  private void start(List<Dated> made) {
    transport.cargo.begin(firstKey, 0);
    for (Dated each : made) {
      transport.cargo.add(each.shuffleBuffer(), each.batch() - batch);
    }
    send(0);
  }

  private void send(int hop) {
    long key = firstKey + hop;
    byte[] sent = MessageCodec.encode(note);
    for (int target : routes.targets(hop)) {
      transport.send(target, key, transport.cargo.take(target), sent);
    }
    List<ShuffleBuffer> loads = new ArrayList<>(transport.cargo.take(routes.self()));
    transport.expect(
        key,
        routes.sources(hop),
        arrived -> {
          for (ShuffleFrame frame : arrived.frames()) {
            loads.addAll(frame.shuffleBuffers());
            if (!Arrays.equals(frame.body(), sent)) {
              note = rider.merge().apply(note, MessageCodec.decode(rider.type(), frame.body()));
            }
          }
          slowest = slowest.max(arrived.slowest());
          passOn(hop, loads);
        });
  }

  private void passOn(int hop, List<ShuffleBuffer> loads) {
    if (hop + 1 < routes.hops()) {
      transport.cargo.begin(firstKey + hop + 1, hop + 1);
      transport.cargo.forward(loads);
      send(hop + 1);
      return;
    }
    List<Dated> dated = new ArrayList<>();
    transport.cargo.unpack(
        firstKey + hop,
        loads,
        (shuffleBuffer, ahead) -> dated.add(new Dated(batch + ahead, shuffleBuffer)));
    done.accept(new Delivery<>(dated, routes.framesAShuffle(), slowest, note));
  }
}
