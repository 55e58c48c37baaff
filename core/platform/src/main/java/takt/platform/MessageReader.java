package takt.platform;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelConfig;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.channel.RecvByteBufAllocator;
import java.io.IOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import takt.base.Network;

/**
 * Cuts a connection's bytes into messages, each of which follows its 32-bit length. Every message
 * gets a buffer of its own size, so one that is kept pins nothing else.
 */
final class MessageReader {
  /** The size of a read that may hold several messages. */
  private static final int READ_BYTES = 32 << 10;

  /** With 16 reads a turn, this bounds how long one connection keeps the loop. */
  private static final int DIRECT_READ_BYTES = 256 << 10;

  private final ByteBufAllocator allocator;
  private final Consumer<ByteBuf> receiver;
  private int length;
  private int lengthBytesSeen;
  private @Nullable ByteBuf message;

  /** The part of {@link #message} that the socket is being read into. */
  private @Nullable ByteBuf lent;

  MessageReader(ByteBufAllocator allocator, Consumer<ByteBuf> receiver) {
    this.allocator = allocator;
    this.receiver = receiver;
  }

  /**
   * Gives a socket its buffers, so that one read takes a usual frame.
   *
   * @param isPlain without TLS, the bulk of a long message is read straight into its place
   * @param beforeReads runs each time that the socket has become readable
   */
  RecvByteBufAllocator buffers(boolean isPlain, Runnable beforeReads) {
    return new DefaultMaxMessagesRecvByteBufAllocator(16) {
      @Override
      public ExtendedHandle newHandle() {
        return new MaxMessageHandle() {
          @Override
          public void reset(ChannelConfig config) {
            super.reset(config);
            beforeReads.run();
          }

          @Override
          public int guess() {
            return READ_BYTES;
          }

          @Override
          public ByteBuf allocate(ByteBufAllocator pool) {
            if (message == null || message.writableBytes() < READ_BYTES) {
              return pool.ioBuffer(READ_BYTES);
            } else if (!isPlain) {
              return pool.ioBuffer(2 * READ_BYTES);
            }
            int size = Math.min(message.writableBytes(), DIRECT_READ_BYTES);
            // Not retainedSlice: a recycled slice could come back as another buffer.
            lent = message.slice(message.writerIndex(), size).retain().clear();
            return lent;
          }
        };
      }
    };
  }

  /** Takes what was read, without releasing it. */
  @SuppressWarnings("ReferenceEquality") // Buffers are equal by content.
  void read(ByteBuf bytes) throws IOException {
    if (bytes == lent && message != null) {
      message.writerIndex(message.writerIndex() + bytes.readableBytes());
      lent = null;
      deliverIfWhole(message);
      return;
    }
    while (bytes.isReadable()) {
      if (message != null) {
        message.writeBytes(bytes, Math.min(message.writableBytes(), bytes.readableBytes()));
        deliverIfWhole(message);
      } else {
        length = length << 8 | bytes.readUnsignedByte();
        if (++lengthBytesSeen == Integer.BYTES) {
          begin();
        }
      }
    }
  }

  private void begin() throws IOException {
    if (length < 0 || length > Network.MAX_MESSAGE_BYTES) {
      throw new IOException("a message claims to have " + length + " bytes");
    }
    lengthBytesSeen = 0;
    message = allocator.directBuffer(length, length);
    deliverIfWhole(message);
  }

  private void deliverIfWhole(ByteBuf candidate) {
    if (!candidate.isWritable()) {
      message = null;
      receiver.accept(candidate);
      candidate.release();
    }
  }

  void close() {
    if (message != null) {
      message.release();
      message = null;
    }
  }
}
