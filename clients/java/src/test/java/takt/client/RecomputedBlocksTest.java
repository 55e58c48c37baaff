package takt.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;
import takt.base.World;
import takt.engine.meta.Scope;
import takt.simworld.Simulation;
import takt.store.Blocks;

/** A block that was made again has the same rows, packed otherwise, and so another size. */
class RecomputedBlocksTest {
  private final Simulation sim = new Simulation(11);
  private final World world = sim.addMachine("reader").start();
  private final FakeLog log = new FakeLog(sim, world, false);
  private BlockPrefetcher prefetcher;
  private long batches;

  @Test
  void controlWithTheOriginals() {
    for (int batch = 0; batch < 400; batch++) {
      log.commit(1 << 20, 1 << 20);
    }
    assertThat(readWith(size -> size)).isEqualTo(400);
  }

  @Test
  void blocksThatAreFivePercentSmallerAreAllRead() {
    for (int batch = 0; batch < 400; batch++) {
      log.commit(1 << 20, 1 << 20);
    }
    assertThat(readWith(size -> size - size / 20)).isEqualTo(400);
  }

  @Test
  void aLargeBlockIsReadAfterOneThatIsAByteLarger() {
    log.commit(100);
    log.commit(33 << 20);
    log.commit(200);
    assertThat(readWith(size -> size == 100 ? 101 : size)).isEqualTo(3);
  }

  @SuppressWarnings("unchecked")
  private long readWith(IntUnaryOperator recomputedSize) {
    InvocationHandler recomputed =
        (proxy, method, args) -> {
          if (method.getName().equals("get")) {
            Consumer<ByteBuf> found = (Consumer<ByteBuf>) args[1];
            Consumer<ByteBuf> resized =
                bytes ->
                    found.accept(
                        Unpooled.wrappedBuffer(
                            new byte[recomputedSize.applyAsInt(bytes.readableBytes())]));
            args[1] = resized;
          }
          return method.invoke(log, args);
        };
    Blocks blocks =
        (Blocks)
            Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Blocks.class}, recomputed);
    Scope scope = new Scope(world);
    scope.execute(
        () ->
            prefetcher =
                new BlockPrefetcher(
                    scope,
                    blocks,
                    log.job,
                    Reading.from(0),
                    ReadBounds.ALONE,
                    (block, rows) -> {},
                    this::take));
    sim.runFor(600_000);
    return batches;
  }

  /** As {@link JobReader} does. */
  private void take(ReadItem item) {
    batches += item instanceof ReadItem.Start start ? start.count() : 0;
    world.loop().execute(() -> prefetcher.consumed(item.weightBytes()));
  }
}
