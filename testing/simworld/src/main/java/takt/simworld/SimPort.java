package takt.simworld;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import takt.base.Network;

/** One process's end of the network. */
final class SimPort implements Network {
  /** Opens a link, and is not delivered. */
  private static final Sent GREETING = new Sent(new byte[0], 0);

  /** A message, and its size by the {@link Scale}. */
  private record Sent(byte[] bytes, long realBytes) {}

  private final Simulation sim;
  private final SimNetwork network;
  private final SimProcess process;
  private final String ownAddress;
  private final Map<String, Link> outgoing = new LinkedHashMap<>();
  private final Set<Link> incoming = new LinkedHashSet<>();
  private @Nullable Receiver receiver;

  SimPort(Simulation sim, SimProcess process) {
    this.sim = sim;
    this.process = process;
    network = sim.network();
    ownAddress = process.machine().address();
  }

  @Override
  public String address() {
    return ownAddress;
  }

  @Override
  public void listen(Receiver receiver) {
    this.receiver = receiver;
  }

  @Override
  public void connect(String address) {
    process.requireLoop("connect");
    if (process.isAlive() && !address.equals(ownAddress) && !outgoing.containsKey(address)) {
      link(address).send(GREETING);
    }
  }

  @Override
  public void send(String address, ByteBuf message) {
    process.requireLoop("send");
    byte[] bytes = ByteBufUtil.getBytes(message);
    message.release();
    if (process.isAlive() && !network.sendsInVain(process.machine(), address, bytes)) {
      link(address).send(new Sent(bytes, network.count(bytes)));
    }
  }

  /** Sends as another thread would, over a link on which nothing else waits. */
  void sendOffLoop(String address, byte[] message) {
    sim.at(
        sim.nanos() + network.latencyNanos(),
        () -> {
          SimMachine to = network.resolve(process.machine(), address);
          SimProcess target = to == null || !network.answersTo(to, address) ? null : to.process();
          if (target != null && network.passes(process.machine(), target.machine())) {
            target.runNow(() -> target.port.receive(address(), message));
          }
        });
  }

  void reset(String address) {
    Link link = outgoing.get(address);
    if (link != null) {
      link.tellPeer();
      link.fail(false);
    }
  }

  /**
   * The process has died. What it had sent arrives up to some point, since its machine may go on
   * sending.
   */
  void close(boolean resets) {
    for (Link link : outgoing.values()) {
      if (!resets || network.random.nextBoolean()) {
        link.lostAfterNanos = sim.nanos() + network.latencyNanos();
      }
      if (resets) {
        link.tellPeer();
      }
      link.leavePeer();
    }
    outgoing.clear();
    for (Link link : List.copyOf(incoming)) {
      if (resets && network.passes(process.machine(), link.from())) {
        link.fail(false);
      }
    }
    incoming.clear();
  }

  private Link link(String address) {
    Link link = outgoing.get(address);
    if (link == null) {
      SimMachine to = network.resolve(process.machine(), address);
      if (to == null || address.equals(address())) {
        throw new AssertionError(address() + " sent to " + address + ", which is no other node");
      }
      link = new Link(address, to);
      outgoing.put(address, link);
    }
    return link;
  }

  private void receive(String from, byte[] bytes) {
    if (receiver != null) {
      ByteBuf message = process.allocator().buffer(bytes.length).writeBytes(bytes);
      receiver.receive(from, message);
      message.release();
    }
  }

  private void hearBroken(long atNanos, String address, boolean refused) {
    process.runAt(
        atNanos,
        () -> {
          if (receiver != null) {
            receiver.broken(address, refused);
          }
        });
  }

  /** One connection from this process, which ends with the process that accepted it. */
  private final class Link {
    private final String dialed;
    private final SimMachine to;
    private final ArrayDeque<Sent> held = new ArrayDeque<>(0);
    private @Nullable SimProcess peer;
    private long lastArrivalNanos;
    private long lostAfterNanos = Long.MAX_VALUE;

    private final long upAtNanos;
    private final LinkEnd sending = new LinkEnd(process);
    private @Nullable LinkEnd receiving;

    Link(String dialed, SimMachine to) {
      this.dialed = dialed;
      this.to = to;
      upAtNanos = network.upAtNanos(from(), to);
    }

    SimMachine from() {
      return process.machine();
    }

    void send(Sent message) {
      sending.pass(message.realBytes(), () -> process.onceReached(at -> leave(message, at)));
    }

    private void leave(Sent message, long givenNanos) {
      long arrivalNanos = network.arrivalNanos(from(), givenNanos, message.realBytes());
      lastArrivalNanos = Math.max(lastArrivalNanos, arrivalNanos);
      sim.at(lastArrivalNanos + network.stragglingNanos(), () -> arrive(message));
    }

    private boolean passes() {
      return sim.nanos() >= upAtNanos && network.passes(from(), to);
    }

    private void arrive(Sent message) {
      if (held.isEmpty() && passes()) {
        deliver(message);
        return;
      }
      held.add(message);
      if (held.size() == 1) {
        retry(sim.millis(), sim.millis() + network.random.nextLong(2_000, 10_000));
      }
    }

    private void retry(long sinceMs, long giveUpMs) {
      if (sim.nanos() > lostAfterNanos) {
        held.clear();
      } else if (passes()) {
        while (!held.isEmpty()) {
          deliver(held.remove());
        }
      } else if (sim.millis() >= giveUpMs) {
        fail(false);
      } else {
        long backOffMs = 10 + (sim.millis() - sinceMs) / 8;
        sim.after(network.random.nextLong(1, backOffMs), () -> retry(sinceMs, giveUpMs));
      }
    }

    @SuppressWarnings("ReferenceEquality")
    private void deliver(Sent message) {
      if (sim.nanos() > lostAfterNanos) {
        return;
      }
      if (peer == null) {
        peer = network.answersTo(to, dialed) ? to.process() : null;
        if (peer != null && process.isAlive()) {
          peer.port.incoming.add(this);
        }
      }
      SimProcess target = peer;
      if (target == null || !target.isAlive()) {
        fail(target == null);
      } else if (message != GREETING) {
        LinkEnd end = receiving == null ? new LinkEnd(target) : receiving;
        receiving = end;
        Runnable receive = () -> target.port.receive(address(), message.bytes());
        target.runNow(() -> end.pass(message.realBytes(), receive));
      }
    }

    void fail(boolean refused) {
      lostAfterNanos = -1;
      leavePeer();
      if (outgoing.remove(dialed, this)) {
        hearBroken(sim.nanos() + network.latencyNanos(), dialed, refused);
      }
    }

    void tellPeer() {
      if (peer != null && network.passes(from(), to)) {
        long afterLast = Math.max(sim.nanos(), lastArrivalNanos) + network.latencyNanos();
        peer.port.hearBroken(afterLast, address(), false);
      }
    }

    void leavePeer() {
      if (peer != null) {
        peer.port.incoming.remove(this);
      }
    }
  }
}
