package takt.platform;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;
import takt.base.EventLoop;

/**
 * The way to one peer: the connection that messages leave by, or the effort to get one. Either side
 * may dial. A dial gives way to an arriving connection unless the peer may already be using it, so
 * a pair has two connections only when their proofs crossed. Lives on the loop.
 */
final class PeerLink {
  private static final Logger LOG = LoggerFactory.getLogger(PeerLink.class);

  /** Messages wait through this many unanswered dials, and are then dropped as stale. */
  private static final int DIALS_FOR_A_MESSAGE = 4;

  /** A link that was asked for ahead of its messages is given up after this many. */
  private static final int DIALS_AHEAD = 20;

  private static final long FIRST_PAUSE_MS = 10;
  private static final long LONGEST_PAUSE_MS = 320;
  private static final long WARNING_GAP_MS = 10_000;

  private final NettyNetwork network;
  private final String address;
  private final List<ByteBuf> waiting = new ArrayList<>();
  private SendBacklog waitingBytes = new SendBacklog();
  private @Nullable SocketConnection open;
  private @Nullable SocketConnection dialing;
  private EventLoop.Timer pause = EventLoop.Timer.NONE;

  /** A dial, its look-up or the pause after it is under way. */
  private boolean busy;

  private int dialsWanted;
  private int failures;
  private long nextWarningMs = Long.MIN_VALUE;

  PeerLink(NettyNetwork network, String address) {
    this.network = network;
    this.address = address;
  }

  String address() {
    return address;
  }

  boolean isOpen() {
    return open != null;
  }

  void connect() {
    want(DIALS_AHEAD);
  }

  void send(ByteBuf message) {
    if (open != null) {
      if (!open.send(message)) {
        warnOfDrop();
      }
    } else if (waitingBytes.admit(message.readableBytes())) {
      waiting.add(message);
      want(1);
    } else {
      message.release();
      warnOfDrop();
    }
  }

  private void warnOfDrop() {
    long now = network.loop().millis();
    if (now >= nextWarningMs) {
      nextWarningMs = now + WARNING_GAP_MS;
      LOG.warn(
          "Dropping messages to {}: {} MB are waiting", address, SendBacklog.LIMIT_BYTES >> 20);
    }
  }

  private void want(int dials) {
    if (open == null) {
      dialsWanted = Math.max(dialsWanted, dials);
      if (!busy) {
        dialOrForget();
      }
    }
  }

  private void dialOrForget() {
    busy = open == null && (dialsWanted > 0 || !waiting.isEmpty());
    if (busy) {
      network.dial(this);
    } else if (open == null) {
      network.forget(this);
    }
  }

  /** The look-up is done, and this connection is being dialed. */
  void dialing(SocketConnection connection) {
    dialing = connection;
  }

  /** The peer's newest connection wins: it dials only when it has lost the last one. */
  void opened(SocketConnection connection, boolean dialed) {
    if (dialed) {
      dialing = null;
      busy = false;
    }
    if (open != null && dialed) {
      return;
    }
    if (failures > 0) {
      LOG.info("Reached {}", address);
    }
    open = connection;
    dialsWanted = 0;
    failures = 0;
    // Only now that the link is open: closing reports the dial as failed before it returns.
    if (dialing != null && !dialing.isNamed()) {
      dialing.close("the peer dialed first");
    }
    takeWaiting().forEach(this::send);
  }

  /** A connection has closed, or could not be opened. */
  void ended(SocketConnection connection, String reason, boolean refused) {
    if (connection.equals(dialing)) {
      dialFailed(reason, refused);
    } else if (connection.equals(open)) {
      open = null;
      LOG.atLevel(LinkNames.isClient(address) ? Level.DEBUG : Level.INFO)
          .log("Lost the link to {}: {}", address, reason);
      pauseThenDial(FIRST_PAUSE_MS);
      network.broken(address, false);
    }
  }

  void dialFailed(String reason, boolean refused) {
    dialing = null;
    busy = false;
    if (open != null) {
      return;
    }
    if (++failures == 1) {
      LOG.debug("Cannot reach {}: {}", address, reason);
    }
    dialsWanted = Math.max(0, dialsWanted - 1);
    if (refused || failures % DIALS_FOR_A_MESSAGE == 0) {
      takeWaiting().forEach(ByteBuf::release);
    }
    pauseThenDial(Math.min(LONGEST_PAUSE_MS, FIRST_PAUSE_MS << Math.min(failures, 10)));
    network.broken(address, refused);
  }

  private void pauseThenDial(long pauseMs) {
    if (!busy) {
      busy = true;
      pause = network.loop().schedule(pauseMs, this::dialOrForget);
    }
  }

  private List<ByteBuf> takeWaiting() {
    List<ByteBuf> taken = List.copyOf(waiting);
    waiting.clear();
    waitingBytes = new SendBacklog();
    return taken;
  }

  /** Sends what it can without waiting, and drops the rest. */
  void close() {
    pause.cancel();
    takeWaiting().forEach(ByteBuf::release);
    if (open != null) {
      open.flush();
    }
  }
}
