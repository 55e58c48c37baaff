package takt.kafka.source.ends;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.NoRouteToHostException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.channels.UnresolvedAddressException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether a broker that has lost the lead still holds its producers up. One that runs or
 * has ended tells them at once, but one that is frozen or cut off leaves them to their timeouts. So
 * this connects, hangs up, and waits for the broker to hang up too. For one thread.
 */
final class FormerLeader implements AutoCloseable {
  private @Nullable SocketChannel channel;
  private boolean silent = true;

  FormerLeader(Node broker) {
    try {
      channel = SocketChannel.open();
      channel.configureBlocking(false);
      channel.connect(new InetSocketAddress(broker.host(), broker.port()));
    } catch (UnresolvedAddressException e) {
      close();
    } catch (IOException e) {
      failed(e);
    }
  }

  /** Does not block. */
  boolean isSilent() {
    SocketChannel open = channel;
    try {
      if (open != null
          && open.finishConnect()
          && open.shutdownOutput().read(ByteBuffer.allocate(1)) != 0) {
        silent = false;
        close();
      }
    } catch (IOException e) {
      failed(e);
    }
    return silent;
  }

  /** A machine that is gone refuses nothing, so its producers' connections still hang. */
  private void failed(IOException cause) {
    silent = cause instanceof NoRouteToHostException;
    close();
  }

  @Override
  public void close() {
    Utils.closeQuietly(channel, "the connection to a former leader");
    channel = null;
  }
}
