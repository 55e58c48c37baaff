package takt.base;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends {@link Message}s between nodes, directly or through a third one, and hands them to the
 * handler of their type. Used on the loop. Delivery is as unreliable as the {@link Network}'s.
 *
 * <p>A {@link ByteBuf} in a message is only lent: the sender still owns its reference after {@link
 * #send}, and a handler retains what it keeps.
 */
public final class Messenger implements Network.Receiver {
  private static final Logger LOG = LoggerFactory.getLogger(Messenger.class);

  /**
   * The way to a node. A handler that answers along the route it was given avoids the same dead
   * link.
   */
  public record Route(String address, @Nullable String via) {
    public static Route to(String address) {
      return new Route(address, null);
    }
  }

  /** Hears of broken links; see {@link Network.Receiver#broken}. */
  public interface LinkListener {
    void broken(String address, boolean refused);
  }

  @Message(tag = 1)
  record PassOn(String to, ByteBuf message) {}

  @Message(tag = 2)
  record PassedOn(String from, ByteBuf message) {}

  private record Handler<M extends Record>(MessageCodec<M> codec, BiConsumer<Route, M> action) {
    void handle(Route from, ByteBuf bytes) {
      M message;
      try {
        message = codec.readAfterTag(bytes);
      } catch (DamagedException e) {
        warnOfDamage(from, e);
        return;
      }
      action.accept(from, message);
    }
  }

  private final EventLoop loop;
  private final Network network;
  private final ByteBufAllocator allocator;
  private final Map<Integer, Handler<?>> handlers = new HashMap<>();
  private final List<LinkListener> listeners = new ArrayList<>();

  /** The nodes that {@link #quietMs} was asked about, and that have sent nothing since. */
  private final Map<String, Long> quietSinceMs = new HashMap<>();

  private long sent;
  private long received;

  public Messenger(World world) {
    this(world.loop(), world.network(), world.allocator());
  }

  public Messenger(EventLoop loop, Network network, ByteBufAllocator allocator) {
    this.loop = loop;
    this.network = network;
    this.allocator = allocator;
    on(PassOn.class, (from, m) -> send(m.to(), new PassedOn(from.address(), m.message())));
    on(PassedOn.class, (via, m) -> dispatch(new Route(m.from(), via.address()), m.message()));
    network.listen(this);
  }

  public String address() {
    return network.address();
  }

  /**
   * Sets the one handler of a type. Messages with no handler, such as a later release's, are
   * dropped.
   */
  public <M extends Record> void on(Class<M> type, BiConsumer<Route, M> handler) {
    MessageCodec<M> codec = MessageCodec.of(type);
    if (handlers.put(codec.tag(), new Handler<>(codec, handler)) != null) {
      throw new IllegalStateException("two handlers for " + type);
    }
  }

  public void onBroken(LinkListener listener) {
    listeners.add(listener);
  }

  /** Sends directly. A message to this node itself is handled later, like any other. */
  public void send(String address, Record message) {
    LOG.trace("To {}: {}", address, message);
    ByteBuf bytes = encode(message);
    if (address.equals(address())) {
      loop.execute(
          () -> {
            dispatch(Route.to(address), bytes);
            bytes.release();
          });
    } else {
      sent++;
      network.send(address, bytes);
    }
  }

  public void send(Route route, Record message) {
    if (route.via() == null) {
      send(route.address(), message);
    } else {
      ByteBuf bytes = encode(message);
      send(route.via(), new PassOn(route.address(), bytes));
      bytes.release();
    }
  }

  /**
   * For how long a node is known to have sent this one nothing at all. The first call starts the
   * count. So a link that is crowded can be told from one that is cut.
   */
  public long quietMs(String address) {
    long nowMs = loop.millis();
    return nowMs - quietSinceMs.computeIfAbsent(address, unused -> nowMs);
  }

  /** Messages sent to other nodes so far. */
  public long sent() {
    return sent;
  }

  /** Messages received from other nodes so far. */
  public long received() {
    return received;
  }

  @Override
  public void receive(String from, ByteBuf message) {
    received++;
    quietSinceMs.remove(from);
    dispatch(Route.to(from), message);
  }

  @Override
  public void broken(String address, boolean refused) {
    listeners.forEach(listener -> listener.broken(address, refused));
  }

  private void dispatch(Route from, ByteBuf bytes) {
    Handler<?> handler;
    try {
      handler = handlers.get(MessageCodec.readTag(bytes));
    } catch (DamagedException e) {
      warnOfDamage(from, e);
      return;
    }
    if (handler != null) {
      handler.handle(from, bytes);
    }
  }

  private ByteBuf encode(Record message) {
    WireWriter out = new WireWriter();
    MessageCodec.write(message, out);
    return out.finish(allocator);
  }

  private static void warnOfDamage(Route from, DamagedException damage) {
    LOG.warn("Dropped a message from {}: {}", from.address(), damage.getMessage());
  }
}
