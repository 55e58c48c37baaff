package takt.engine.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import takt.base.Fence;
import takt.store.BlockId;
import takt.store.BlockRef;
import takt.store.Blocks;

class PendingPutsTest {
  private static final BlockId ID = new BlockId(1, new Fence(1, 1), BlockId.Kind.OUTPUT, 5, 0, 0);

  private record Open(Consumer<BlockRef> durable, Runnable copied) implements Blocks.Put {
    @Override
    public void ifDropped(Runnable dropped) {}

    @Override
    public void cancel() {}
  }

  private final List<Open> open = new ArrayList<>();

  /** As a member does that joins anew, and runs a batch once more. */
  @Test
  void aNameMayBePutAgainWhileItsFirstPutIsOpen() {
    PendingPuts puts = new PendingPuts(store());
    List<BlockRef> refs = List.of(new BlockRef(ID, 1, 11), new BlockRef(ID, 2, 22));
    List<BlockRef> copied = new ArrayList<>();
    refs.forEach(each -> puts.put(ID, Unpooled.EMPTY_BUFFER, durable -> {}, copied::add));

    for (int i = 0; i < refs.size(); i++) {
      assertThat(puts.outputCopiedThrough(5)).isFalse();
      open.get(i).durable().accept(refs.get(i));
      open.get(i).copied().run();
    }
    assertThat(copied).isEqualTo(refs);
    assertThat(puts.outputCopiedThrough(5)).isTrue();
  }

  /** It takes only puts. */
  @SuppressWarnings("unchecked")
  private Blocks store() {
    return (Blocks)
        Proxy.newProxyInstance(
            Blocks.class.getClassLoader(),
            new Class<?>[] {Blocks.class},
            (proxy, method, args) -> {
              open.add(new Open((Consumer<BlockRef>) args[2], (Runnable) args[3]));
              return open.get(open.size() - 1);
            });
  }
}
