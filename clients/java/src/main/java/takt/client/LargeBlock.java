package takt.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.zip.CRC32;
import takt.runtime.DamagedDataException;
import takt.runtime.codec.ByteWriter;
import takt.runtime.rows.RowFormat;
import takt.store.BlockRef;
import takt.store.Blocks;
import takt.store.Checksum;

/**
 * Gives a stored block's rows a few thousand at a time, and never holds them all. Its checksum
 * covers only the whole, so it is fetched twice, in slices: once to check it, and once to give out
 * each slice that is as it was then. For the reader's thread.
 */
final class LargeBlock {
  static final int SLICE_BYTES = 2 << 20;

  private record Slice(BlockRef of, ByteBuffer bytes) {
    int checksum() {
      return Checksum.of(Unpooled.wrappedBuffer(bytes));
    }
  }

  private final Executor loop;
  private final Blocks blocks;
  private final BlockRef block;
  private final Duration patience;

  /** The checksum of each slice. */
  private final List<Integer> checksums = new ArrayList<>();

  /** What follows the header of each block of rows that is wanted. */
  private byte[] wantedStart = new byte[0];

  private ByteBuffer slice = ByteBuffer.allocate(0);
  private int slicesRead;
  private long leftBytes;

  /**
   * Returns once the block is checked.
   *
   * @param patience for each slice
   */
  LargeBlock(Executor loop, Blocks blocks, BlockRef block, Duration patience) {
    this.loop = loop;
    this.blocks = blocks;
    this.block = block;
    this.patience = patience;
    leftBytes = fromSoundCopy(this::check).sizeBytes();
  }

  boolean hasMore() {
    return leftBytes > 0;
  }

  /** Has {@link #next} pass over the rows of all other outputs, without holding them. */
  void keepOnly(String output) {
    ByteWriter name = new ByteWriter();
    name.putBytes(output.getBytes(UTF_8));
    wantedStart = name.toArray();
  }

  /** The next block of rows, whose size it first tells. Empty if none of the rest is wanted. */
  byte[] next(LongConsumer reserve) {
    while (hasMore()) {
      ByteBuffer header = ByteBuffer.allocate(RowFormat.HEADER_BYTES);
      take(header.remaining(), header::put);
      int length = header.order(ByteOrder.LITTLE_ENDIAN).getInt(1);
      requireLeft(length);
      ByteBuffer start = ByteBuffer.allocate(Math.min(length, wantedStart.length));
      take(start.remaining(), start::put);
      if (Arrays.equals(start.array(), wantedStart)) {
        reserve.accept(length);
        ByteBuffer rows = ByteBuffer.allocate(RowFormat.HEADER_BYTES + length);
        rows.put(header.array()).put(start.array());
        take(rows.remaining(), rows::put);
        return rows.array();
      }
      take(length - start.capacity(), unwanted -> {});
    }
    return new byte[0];
  }

  private Optional<BlockRef> check() {
    checksums.clear();
    CRC32 whole = new CRC32();
    Slice first = fetch(0);
    for (Slice next = first; ; next = fetch(checksums.size())) {
      checksums.add(next.checksum());
      whole.update(next.bytes);
      if ((long) checksums.size() * SLICE_BYTES >= first.of.sizeBytes()) {
        return Optional.of(first.of).filter(of -> of.checksum() == (int) whole.getValue());
      }
    }
  }

  private Optional<Slice> fetchAgain() {
    return Optional.of(fetch(slicesRead))
        .filter(again -> again.checksum() == checksums.get(slicesRead));
  }

  private void take(int bytes, Consumer<ByteBuffer> parts) {
    requireLeft(bytes);
    for (int done = 0; done < bytes; ) {
      if (!slice.hasRemaining()) {
        slice = fromSoundCopy(this::fetchAgain).bytes;
        slicesRead++;
      }
      int count = Math.min(slice.remaining(), bytes - done);
      parts.accept(slice.slice(slice.position(), count));
      slice.position(slice.position() + count);
      done += count;
      leftBytes -= count;
    }
  }

  private void requireLeft(int bytes) {
    if (bytes < 0 || bytes > leftBytes) {
      throw new DamagedDataException("Damaged output rows: " + block.id() + " ends too soon");
    }
  }

  /** If a read meets damage, has the workers find it, and reads once more. */
  private <T> T fromSoundCopy(Supplier<Optional<T>> read) {
    Optional<T> found = read.get();
    if (found.isEmpty()) {
      CompletableFuture<Boolean> checked = new CompletableFuture<>();
      loop.execute(() -> blocks.doubt(block, () -> checked.complete(true)));
      var unused = Waits.atMost(patience, checked);
      found = read.get();
    }
    return found.orElseThrow(
        () ->
            new UnavailableException(
                "a copy of block %s is damaged or has just been replaced; try again"
                    .formatted(block.id())));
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
            () -> blocks.getSlice(block, index * SLICE_BYTES, SLICE_BYTES, found), loop);
    try {
      return Waits.atMost(patience, answer)
          .orElseThrow(() -> JobReader.outOfReach("block " + block.id(), patience));
    } finally {
      loop.execute(() -> request.join().cancel());
    }
  }
}
