package takt.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.ByteArrayOutputStream;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import takt.runtime.rows.RowFormat;
import takt.store.BlockRef;
import takt.store.Blocks;
import takt.store.Checksum;

class LargeBlockTest {
  private final List<byte[]> pieces = new ArrayList<>();
  private final byte[] stored;
  private final BlockRef ref;
  private int checks;
  private Runnable onDoubt = () -> {};

  /** The second piece's header lies across two slices, and its rows across three. */
  LargeBlockTest() {
    ByteArrayOutputStream all = new ByteArrayOutputStream();
    for (int size : new int[] {LargeBlock.SLICE_BYTES - 2, LargeBlock.SLICE_BYTES + 99, 5, 700}) {
      byte[] piece = new byte[size];
      new Random(size).nextBytes(piece);
      ByteBuffer.wrap(piece)
          .order(ByteOrder.LITTLE_ENDIAN)
          .putInt(1, size - RowFormat.HEADER_BYTES);
      pieces.add(piece);
      all.writeBytes(piece);
    }
    stored = all.toByteArray();
    ref = FakeLog.ref(0, 0, stored.length, Checksum.of(Unpooled.wrappedBuffer(stored)));
  }

  @SuppressWarnings("unchecked")
  private LargeBlock open(BlockRef asked) {
    Blocks blocks =
        (Blocks)
            Proxy.newProxyInstance(
                Blocks.class.getClassLoader(),
                new Class<?>[] {Blocks.class},
                (self, method, with) -> {
                  switch (method.getName()) {
                    case "doubt" -> {
                      checks++;
                      onDoubt.run();
                      ((Runnable) with[1]).run();
                    }
                    default -> {
                      int from = (int) with[1];
                      int length = Math.min((int) with[2], stored.length - from);
                      ((BiConsumer<BlockRef, ByteBuf>) with[3])
                          .accept(ref, Unpooled.wrappedBuffer(stored, from, length));
                    }
                  }
                  return Blocks.Request.NONE;
                });
    return new LargeBlock(Runnable::run, blocks, asked, Duration.ofSeconds(1));
  }

  private void givesAllPieces(LargeBlock block) {
    for (byte[] piece : pieces) {
      assertThat(block.hasMore()).isTrue();
      assertThat(block.next(bytes -> {})).isEqualTo(piece);
    }
    assertThat(block.hasMore()).isFalse();
  }

  @Test
  void itGivesEachBlockOfRowsAlsoOfASubstitute() {
    givesAllPieces(open(ref));
    givesAllPieces(open(FakeLog.ref(0, 0, 3 * stored.length, 7)));
  }

  @Test
  void damageAtItsEndIsFoundBeforeAnyRowIsGiven() {
    stored[stored.length - 1]++;
    assertThatThrownBy(() -> open(ref)).isInstanceOf(UnavailableException.class);
    assertThat(checks).isOne();
  }

  @Test
  void aSoundCopyTakesOverFromADamagedOneInEitherPass() {
    onDoubt = () -> stored[stored.length - 1]--;
    stored[stored.length - 1]++;
    LargeBlock block = open(ref);
    stored[stored.length - 1]++;
    givesAllPieces(block);
    assertThat(checks).isEqualTo(2);
  }

  @Test
  void aSliceThatDiffersTheSecondTimeIsNotGiven() {
    LargeBlock block = open(ref);
    stored[stored.length - 1]++;
    assertThat(block.next(bytes -> {})).isEqualTo(pieces.get(0));
    assertThatThrownBy(() -> block.next(bytes -> {})).isInstanceOf(UnavailableException.class);
  }
}
