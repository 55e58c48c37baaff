package takt.base;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.CompositeByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * Builds one encoded message. Its fields gather in a plain array, and its buffers are only noted
 * until the size of the whole is known. So a usual message takes one buffer from the pool.
 */
final class WireWriter {
  private static final int MOST_NUMBER_BYTES = 10;

  /** Enough for most messages, and for what follows a long field. */
  private static final int SLACK_BYTES = 160;

  /** A shorter buffer is not worth a part of its own. */
  private static final int ATTACH_BYTES = 2048;

  /** A buffer that is lent, and belongs before this index of the array. */
  private record Attached(int at, ByteBuf buffer) {}

  private final List<Attached> attached = new ArrayList<>();
  private byte[] array = new byte[SLACK_BYTES];
  private int size;
  private int attachedBytes;

  static byte[] bytesOf(Consumer<WireWriter> content) {
    WireWriter out = new WireWriter();
    content.accept(out);
    if (out.attached.isEmpty()) {
      return Arrays.copyOf(out.array, out.size);
    }
    return out.copyTo(Unpooled.wrappedBuffer(new byte[out.sizeBytes()]).clear()).array();
  }

  /** Writes a zigzag varint. */
  void number(long value) {
    makeRoom(MOST_NUMBER_BYTES);
    size = numberAt(size, value);
  }

  /** Returns the index after it. */
  private int numberAt(int index, long value) {
    int at = index;
    long rest = (value << 1) ^ (value >> 63);
    for (; (rest & ~0x7fL) != 0; rest >>>= 7) {
      array[at++] = (byte) (rest | 0x80);
    }
    array[at] = (byte) rest;
    return at + 1;
  }

  void bytes(byte[] bytes) {
    number(bytes.length);
    makeRoom(bytes.length);
    System.arraycopy(bytes, 0, array, size, bytes.length);
    size += bytes.length;
  }

  /** It must stay as it is until the message is finished. */
  void buffer(ByteBuf buffer) {
    int length = buffer.readableBytes();
    number(length);
    if (length < ATTACH_BYTES) {
      makeRoom(length);
      buffer.getBytes(buffer.readerIndex(), array, size, length);
      size += length;
    } else {
      attached.add(new Attached(size, buffer));
      attachedBytes = Math.addExact(attachedBytes, length);
    }
  }

  /** Writes something after its size in bytes. */
  void sized(Consumer<WireWriter> content) {
    int start = size;
    int before = sizeBytes();
    int firstAttached = attached.size();
    content.accept(this);
    int end = size;
    int length = sizeBytes() - before;
    number(length);
    int shift = size - end;
    System.arraycopy(array, start, array, start + shift, end - start);
    numberAt(start, length);
    for (int i = firstAttached; i < attached.size(); i++) {
      attached.set(i, new Attached(attached.get(i).at + shift, attached.get(i).buffer));
    }
  }

  /** A long message retains its large buffers, and a short one is a copy. */
  ByteBuf finish(ByteBufAllocator allocator) {
    if (attached.isEmpty() || sizeBytes() < Network.SHORT_MESSAGE_BYTES) {
      return copyTo(allocator.buffer(sizeBytes()));
    }
    CompositeByteBuf whole = allocator.compositeBuffer(Integer.MAX_VALUE);
    int from = 0;
    for (Attached each : attached) {
      whole.addComponent(true, part(allocator, from, each.at));
      whole.addComponent(true, each.buffer.retainedSlice());
      from = each.at;
    }
    return whole.addComponent(true, part(allocator, from, size));
  }

  private ByteBuf part(ByteBufAllocator allocator, int from, int to) {
    return allocator.buffer(to - from).writeBytes(array, from, to - from);
  }

  private ByteBuf copyTo(ByteBuf out) {
    int from = 0;
    for (Attached each : attached) {
      out.writeBytes(array, from, each.at - from);
      out.writeBytes(each.buffer, each.buffer.readerIndex(), each.buffer.readableBytes());
      from = each.at;
    }
    return out.writeBytes(array, from, size - from);
  }

  private int sizeBytes() {
    return Math.addExact(size, attachedBytes);
  }

  private void makeRoom(int bytes) {
    if (array.length - size < bytes) {
      array = Arrays.copyOf(array, Math.addExact(size, Math.max(bytes + SLACK_BYTES, size / 2)));
    }
  }
}
