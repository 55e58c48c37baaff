package takt.platform;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import java.util.concurrent.Executor;

/** Netty's sockets for servers and clients that have threads of their own. Linux gets epoll. */
public final class Transports {
  /** With Netty's second, a thread that is behind would send for that long and read no answer. */
  private static final long TASK_QUANTUM_MS = 1;

  private Transports() {}

  /** A quarter of the cores' worth of daemon threads, and 1 to 4. Each starts at its first use. */
  public static EventLoopGroup loops(String name) {
    return new MultiThreadIoEventLoopGroup(
        Math.max(1, Math.min(4, Runtime.getRuntime().availableProcessors() / 4)),
        NettyLoop.threads(name),
        Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory()) {
      @Override
      protected IoEventLoop newChild(Executor thread, IoHandlerFactory sockets, Object... unused) {
        return new SingleThreadIoEventLoop(
            this,
            thread,
            sockets,
            Integer.MAX_VALUE,
            RejectedExecutionHandlers.reject(),
            TASK_QUANTUM_MS);
      }
    };
  }

  public static Class<? extends ServerSocketChannel> listening() {
    return Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
  }

  public static Class<? extends SocketChannel> dialing() {
    return Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class;
  }
}
