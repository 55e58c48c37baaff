package takt.platform;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static takt.platform.TestNode.next;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelOption;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.logging.LoggingHandler;
import java.io.EOFException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import takt.base.Disk;
import takt.base.EventLoop;
import takt.platform.ClusterSettings.Transport;

class RealWorldTest {
  @TempDir Path dir;
  private Access access;
  private TestNode node;

  @BeforeEach
  void start() {
    access =
        Access.create(dir, new ClusterSettings("127.0.0.1:1", 3, Transport.LOOPBACK), List.of());
    node = new TestNode(access, dir.resolve("node"), HostAndPort.loopback(0));
  }

  @AfterEach
  void stop() {
    node.close();
  }

  @Test
  void timersFireInOrderUnlessCancelledEvenOnABusyLoop() throws Exception {
    BlockingQueue<String> fired = new LinkedBlockingQueue<>();
    EventLoop loop = node.world.loop();
    loop.execute(
        new Runnable() {
          @Override
          public void run() {
            loop.execute(this);
          }
        });
    node.onLoop(
        () -> {
          loop.scheduleNanos(200_000, () -> fired.add("first"));
          loop.schedule(1, () -> fired.add("cancelled")).cancel();
          loop.schedule(20, () -> fired.add("second"));
        });
    assertThat(List.of(next(fired), next(fired))).containsExactly("first", "second");
  }

  @Test
  void aTaskThatThrowsStopsTheWorld() throws Exception {
    node.world
        .strand("test")
        .execute(
            () -> {
              throw new IllegalStateException("broken invariant");
            });
    assertThat(next(node.failures)).hasMessage("broken invariant");
    assertThatThrownBy(() -> node.world.call(() -> 1)).hasMessage("broken invariant");
  }

  @Test
  void anErrorInsideNettyStopsTheWorldToo() throws Exception {
    RecvByteBufAllocator failing =
        new DefaultMaxMessagesRecvByteBufAllocator() {
          @Override
          public ExtendedHandle newHandle() {
            return new MaxMessageHandle() {
              @Override
              public int guess() {
                return 1;
              }

              @Override
              public void reset(ChannelConfig config) {
                throw new OutOfMemoryError("while reading");
              }
            };
          }
        };
    var bound =
        new ServerBootstrap()
            .group(((NettyLoop) node.world.loop()).events())
            .channel(
                Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
            .childOption(ChannelOption.RECVBUF_ALLOCATOR, failing)
            .childHandler(new LoggingHandler())
            .bind(HostAndPort.loopback(0).resolve());
    try (SocketChannel peer = SocketChannel.open(bound.sync().channel().localAddress())) {
      peer.write(ByteBuffer.allocate(1));
      assertThat(next(node.failures)).hasMessage("while reading");
    }
  }

  @Test
  void twoNodesCannotShareAFolder() {
    assertThatThrownBy(() -> new TestNode(access, dir.resolve("node"), HostAndPort.loopback(0)))
        .hasMessageContaining("another node is running");
    node.close();
    node = new TestNode(access, dir.resolve("node"), HostAndPort.loopback(0));
  }

  @Test
  void aReopenedFileIsAppendedToAndReadExactly() throws Exception {
    Disk disk = node.world.disk();
    for (int i = 0; i < 2; i++) {
      try (Disk.File file = disk.open("log")) {
        ByteBuf bytes = Unpooled.wrappedBuffer(Unpooled.copyInt(i), Unpooled.copyInt(i + 10));
        file.append(bytes);
        file.sync();
        assertThat(bytes.readableBytes()).isEqualTo(8);
      }
    }
    try (Disk.File file = disk.open("log")) {
      ByteBuf read = Unpooled.buffer(1);
      file.read(4, 8, read);
      assertThat(read).isEqualTo(Unpooled.copyInt(10, 1));
      assertThatThrownBy(() -> file.read(12, 5, read)).isInstanceOf(EOFException.class);
    }
    assertThat(disk.list()).containsExactly("log");
    disk.delete("log");
    assertThat(disk.list()).isEmpty();
  }
}
