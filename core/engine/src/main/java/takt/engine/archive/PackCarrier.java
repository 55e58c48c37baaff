package takt.engine.archive;

import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import takt.base.EventLoop;
import takt.base.Message;
import takt.base.Messenger;
import takt.base.World;
import takt.engine.job.ArchiveStore;
import takt.engine.job.Export;
import takt.engine.job.JobLoader;
import takt.engine.job.Pack;
import takt.engine.meta.Countdown;
import takt.engine.meta.Scope;
import takt.engine.policy.ArchiveTuning;
import takt.store.BlockRef;
import takt.store.Blocks;

/**
 * Moves packs between the workers' disks and an archive, on the leader's orders, so that no state
 * passes through a coordinator. An order that is carried out twice, or late, does no harm. Used on
 * the loop.
 */
public final class PackCarrier {
  /**
   * An order, which is repeated until its {@link Report} says that it is over.
   *
   * @param lost the places of the blocks to take from the pack; if there are none, it is written
   */
  @Message(tag = 615)
  public record Order(long job, long id, String address, Pack pack, BitSet lost) {}

  /**
   * Answers each {@link Order}, and tells of its end.
   *
   * @param trouble empty unless it has failed
   */
  @Message(tag = 616)
  public record Report(long job, long id, boolean isOver, String trouble) {}

  private final World world;
  private final Messenger messenger;
  private final Blocks blocks;
  private final JobLoader loader;
  private final Set<Long> underWay = new HashSet<>();

  public PackCarrier(World world, Messenger messenger, Blocks blocks, JobLoader loader) {
    this.world = world;
    this.messenger = messenger;
    this.blocks = blocks;
    this.loader = loader;
  }

  public void heard(Messenger.Route from, Order order) {
    Errand errand = new Errand(from, order);
    errand.report(false, "");
    if (underWay.size() < ArchiveTuning.PACKS_A_WORKER && underWay.add(order.id())) {
      errand.begin();
    }
  }

  private final class Errand {
    private final Messenger.Route from;
    private final Order order;
    private final Pack pack;
    private final Scope scope = new Scope(world);

    Errand(Messenger.Route from, Order order) {
      this.from = from;
      this.order = order;
      pack = order.pack();
    }

    void begin() {
      if (order.lost().isEmpty()) {
        gather();
      } else {
        call(() -> store().read(pack.name(), 0, pack.sizeBytes()), this::scatter);
      }
    }

    private void gather() {
      byte[] bytes = new byte[pack.sizeBytes()];
      Callable<String> write =
          () -> {
            store().write(pack.name(), bytes);
            return "";
          };
      Runnable one =
          awaitBlocks(
              pack.blocks().size(),
              "no worker in reach has one of the blocks",
              () -> call(write, this::end));
      int offset = 0;
      for (BlockRef block : pack.blocks()) {
        int at = offset;
        scope.fetch(
            blocks,
            block,
            found -> {
              found.getBytes(found.readerIndex(), bytes, at, block.sizeBytes());
              one.run();
            });
        offset += block.sizeBytes();
      }
    }

    private void scatter(byte[] bytes) {
      Runnable one =
          awaitBlocks(order.lost().cardinality(), "the workers take no blocks", () -> end(""));
      int offset = 0;
      for (int place = 0; place < pack.blocks().size(); place++) {
        BlockRef block = pack.blocks().get(place);
        int start = Math.min(offset, bytes.length);
        offset += block.sizeBytes();
        if (order.lost().get(place)) {
          byte[] own = Arrays.copyOfRange(bytes, start, Math.min(offset, bytes.length));
          if (own.length != block.sizeBytes() || Export.checksum(own) != block.checksum()) {
            end(pack.name() + " is missing or damaged");
            return;
          }
          blocks
              .put(block.id(), Unpooled.wrappedBuffer(own), durable -> scope.run(one), () -> {})
              .ifDropped(scope.guard(one));
        }
      }
    }

    private Runnable awaitBlocks(int count, String otherwise, Runnable then) {
      EventLoop.Timer limit = scope.after(ArchiveTuning.BLOCKS_PATIENCE_MS, () -> end(otherwise));
      return Countdown.of(
          count,
          () -> {
            limit.cancel();
            then.run();
          });
    }

    private ArchiveStore store() throws IOException {
      return loader.archive(order.address());
    }

    private <T> void call(Callable<T> work, Consumer<T> done) {
      StoreCall.run(scope, work, done, this::end);
    }

    private void end(String trouble) {
      scope.close();
      underWay.remove(order.id());
      report(true, trouble);
    }

    void report(boolean isOver, String trouble) {
      messenger.send(from, new Report(order.job(), order.id(), isOver, trouble));
    }
  }
}
