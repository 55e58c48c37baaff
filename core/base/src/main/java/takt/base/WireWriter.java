package takt.base;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.CompositeByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Builds one encoded message. Small buffers are copied into it, and large ones attached. */
final class WireWriter {
  private static final int ATTACH_BYTES = 2048;
  private static final ByteBufAllocator HEAP = new UnpooledByteBufAllocator(false, true);

  private final ByteBufAllocator allocator;
  private ByteBuf tail;
  private @Nullable CompositeByteBuf whole;

  WireWriter(ByteBufAllocator allocator) {
    this.allocator = allocator;
    tail = allocator.buffer(256);
  }

  static byte[] bytesOf(Consumer<WireWriter> content) {
    WireWriter out = new WireWriter(HEAP);
    content.accept(out);
    ByteBuf bytes = out.finish();
    byte[] result = ByteBufUtil.getBytes(bytes);
    bytes.release();
    return result;
  }

  ByteBuf bytes() {
    return tail;
  }

  /** Writes a zigzag varint. */
  void number(long value) {
    long rest = (value << 1) ^ (value >> 63);
    for (; (rest & ~0x7fL) != 0; rest >>>= 7) {
      tail.writeByte((int) rest | 0x80);
    }
    tail.writeByte((int) rest);
  }

  void buffer(ByteBuf buffer) {
    int size = buffer.readableBytes();
    number(size);
    if (size < ATTACH_BYTES) {
      tail.writeBytes(buffer, buffer.readerIndex(), size);
      return;
    }
    if (whole == null) {
      whole = allocator.compositeBuffer(Integer.MAX_VALUE);
    }
    whole.addComponent(true, tail).addComponent(true, buffer.retainedSlice());
    tail = allocator.buffer(32);
  }

  /** Writes something after its size in bytes. */
  void sized(Consumer<WireWriter> content) {
    WireWriter part = new WireWriter(allocator);
    content.accept(part);
    ByteBuf bytes = part.finish();
    buffer(bytes);
    bytes.release();
  }

  ByteBuf finish() {
    return whole == null ? tail : whole.addComponent(true, tail);
  }
}
