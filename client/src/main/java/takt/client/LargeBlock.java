package takt.client;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import java.util.zip.CRC32;
import takt.runtime.DamagedDataException;
import takt.runtime.rows.RowFormat;
import takt.store.BlockRef;
import takt.store.Blocks;

/**
 * Gives a stored block's rows a few thousand at a time, and never holds them all. Its checksum
 * covers only the whole, so it is fetched twice, in slices: once to check it, and once to give out
 * each slice that is as it was then. For the reader's thread.
 */
final class LargeBlock {
  static final int SLICE_BYTES = 2 << 20;

  private record Slice(BlockRef of, ByteBuffer bytes) {}

  private final Executor loop;
  private final Blocks blocks;
  private final BlockRef block;
  private final boolean hasSlices;
  private final Duration patience;

  /** The checksum up to the end of each slice. */
  private final List<Long> checksums = new ArrayList<>();

  private final CRC32 checksum = new CRC32();
  private ByteBuffer slice = ByteBuffer.allocate(0);
  private int slicesRead;
  private long leftBytes;

  /**
   * Returns once the block is checked.
   *
   * @param hasSlices if not, it holds the whole block after all
   * @param patience for each slice
   */
  LargeBlock(Executor loop, Blocks blocks, BlockRef block, boolean hasSlices, Duration patience) {
    this.loop = loop;
    this.blocks = blocks;
    this.block = block;
    this.hasSlices = hasSlices;
    this.patience = patience;
    if (hasSlices) {
      leftBytes = check().sizeBytes();
    } else {
      slice = fetch(0).bytes;
      leftBytes = slice.remaining();
    }
  }

  boolean hasMore() {
    return leftBytes > 0;
  }

  /** The next block of rows, whose size it first tells. */
  byte[] next(LongConsumer reserve) {
    byte[] header = new byte[RowFormat.HEADER_BYTES];
    fill(header, 0);
    int length = ByteBuffer.wrap(header).order(ByteOrder.LITTLE_ENDIAN).getInt(1);
    requireLeft(length);
    reserve.accept(length);
    byte[] rows = Arrays.copyOf(header, header.length + length);
    fill(rows, header.length);
    return rows;
  }

  private BlockRef check() {
    Slice first = fetch(0);
    for (Slice next = first; ; next = fetch(checksums.size())) {
      checksum.update(next.bytes);
      checksums.add(checksum.getValue());
      if ((long) checksums.size() * SLICE_BYTES >= first.of.sizeBytes()) {
        break;
      }
    }
    if ((int) checksum.getValue() != first.of.checksum()) {
      throw badCopy();
    }
    checksum.reset();
    return first.of;
  }

  private void fill(byte[] into, int from) {
    requireLeft(into.length - from);
    for (int at = from; at < into.length; ) {
      if (!slice.hasRemaining()) {
        ByteBuffer next = fetch(slicesRead).bytes;
        checksum.update(next.duplicate());
        if (checksum.getValue() != checksums.get(slicesRead)) {
          throw badCopy();
        }
        slice = next;
        slicesRead++;
      }
      int count = Math.min(slice.remaining(), into.length - at);
      slice.get(into, at, count);
      at += count;
      leftBytes -= count;
    }
  }

  private void requireLeft(int bytes) {
    if (bytes < 0 || bytes > leftBytes) {
      throw new DamagedDataException("Damaged output rows: " + block.id() + " ends too soon");
    }
  }

  /** Has the holders read their copies, so that the one with the damage no longer serves it. */
  private UnavailableException badCopy() {
    loop.execute(() -> blocks.check(List.of(block), () -> true, sound -> {}));
    return new UnavailableException(
        "a copy of block " + block.id() + " is damaged or has just been replaced; try again");
  }

  private Slice fetch(int index) {
    CompletableFuture<Slice> answer = new CompletableFuture<>();
    BiConsumer<BlockRef, ByteBuf> found =
        (of, bytes) -> {
          answer.complete(new Slice(of, ByteBuffer.wrap(ByteBufUtil.getBytes(bytes))));
          bytes.release();
        };
    CompletableFuture<Blocks.Request> request =
        CompletableFuture.supplyAsync(
            () ->
                hasSlices
                    ? blocks.getSlice(block, index * SLICE_BYTES, SLICE_BYTES, found)
                    : blocks.get(block, bytes -> found.accept(block, bytes)),
            loop);
    try {
      return Waits.atMost(patience, answer)
          .orElseThrow(() -> JobReader.outOfReach("block " + block.id(), patience));
    } finally {
      loop.execute(() -> request.join().cancel());
    }
  }
}
