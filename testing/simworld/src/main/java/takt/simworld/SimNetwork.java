package takt.simworld;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The wires between machines, and their faults. Links behave like TCP: each keeps its order, holds
 * messages back while it is cut, and breaks, losing them, if the cut lasts for seconds.
 */
public final class SimNetwork {
  /** A machine sends 1 GB a second. */
  private static final long NANOS_PER_BYTE = 1;

  /** Sees every message as it is sent. */
  public interface Tap {
    void sent(SimMachine from, String to, byte[] message);
  }

  /** Packets from some machines to some others vanish, and nobody is told. */
  public final class Cut {
    private final BitSet from;
    private final BitSet to;
    private final boolean bothWays;
    private final String name;

    private Cut(Collection<SimMachine> from, Collection<SimMachine> to, boolean bothWays) {
      this.from = indexes(from);
      this.to = indexes(to);
      this.bothWays = bothWays;
      name = sim.logs() ? from + (bothWays ? " <-> " : " -> ") + to : "";
      sim.log("cut " + name);
      cuts.add(this);
    }

    public void heal() {
      if (cuts.remove(this)) {
        sim.log("heal " + name);
      }
    }

    private boolean blocks(int sender, int receiver) {
      return (from.get(sender) && to.get(receiver))
          || (bothWays && from.get(receiver) && to.get(sender));
    }
  }

  /** What DNS wrongly tells some machines. */
  private record StaleName(BitSet misled, String name, SimMachine reached) {}

  private final Simulation sim;
  private final List<StaleName> staleNames = new ArrayList<>();
  private final List<Cut> cuts = new ArrayList<>();
  private final List<Tap> taps = new ArrayList<>();
  private long leastLatencyNanos = 100_000;
  private long mostLatencyNanos = 600_000;

  private Predicate<byte[]> isLost = message -> false;
  private boolean checksNames = true;
  private double lossShare;
  private double stragglingShare;

  private @Nullable ColdLinks coldLinks;
  private long messagesSent;
  private long bytesSent;

  final RandomGenerator random;

  SimNetwork(Simulation sim, RandomGenerator random) {
    this.sim = sim;
    this.random = random;
  }

  /** Sets the range of one-way delays; 100 to 600 µs at first. */
  public void setLatency(long leastMicros, long mostMicros) {
    leastLatencyNanos = leastMicros * 1000;
    mostLatencyNanos = mostMicros * 1000;
  }

  public long messagesSent() {
    return messagesSent;
  }

  /** By the {@link Scale}. */
  public long bytesSent() {
    return bytesSent;
  }

  /** From now on the first packet between two machines is slow; see {@link ColdLinks}. */
  public void makeLinksCold() {
    coldLinks = new ColdLinks(sim, random);
  }

  /** How many pairs of machines have tried to talk since links were made cold. */
  public int pathsUsed() {
    return coldLinks == null ? 0 : coldLinks.paths();
  }

  /** Drops this share of all messages without notice, as a full link may. */
  public void setLoss(double share) {
    sim.log("the network loses " + share + " of its messages");
    lossShare = share;
  }

  /** Has this share of all messages come up to seconds late, behind others of their link. */
  public void setStraggling(double share) {
    sim.log("the network delays " + share + " of its messages");
    stragglingShare = share;
  }

  /** Drops these messages without notice, in place of those of an earlier call. */
  public void setLost(Predicate<byte[]> messages) {
    isLost = messages;
  }

  public void tap(Tap tap) {
    taps.add(tap);
  }

  public Cut cut(Collection<SimMachine> one, Collection<SimMachine> other) {
    return new Cut(one, other, true);
  }

  public Cut cutOneWay(Collection<SimMachine> from, Collection<SimMachine> to) {
    return new Cut(from, to, false);
  }

  /** Kills the one link between two machines. */
  public Cut cut(SimMachine one, SimMachine other) {
    return cut(List.of(one), List.of(other));
  }

  /** Cuts machines off from all others that there are now. */
  public Cut isolate(Collection<SimMachine> machines) {
    return cut(machines, sim.machines().stream().filter(m -> !machines.contains(m)).toList());
  }

  /** Silences some of a machine's links for 100 to 600 ms. Nothing is lost. */
  public void stall(SimMachine machine, Collection<SimMachine> peers) {
    sim.after(random.nextLong(100, 601), cut(List.of(machine), peers)::heal);
  }

  /** Resets the links between two machines. Messages under way are lost, and both ends hear. */
  public void reset(SimMachine one, SimMachine other) {
    sim.log("reset " + one + " <-> " + other);
    resetOneWay(one, other);
    resetOneWay(other, one);
  }

  /**
   * Has the new links of some machines to a name reach another machine, which refuses them.
   *
   * @return what ends that
   */
  public Runnable mislead(Collection<SimMachine> misled, String name, SimMachine reached) {
    sim.log("for " + misled + ", " + name + " leads to " + reached);
    StaleName stale = new StaleName(indexes(misled), name, reached);
    staleNames.add(stale);
    return () -> staleNames.remove(stale);
  }

  /** From now on a node takes a link that was meant for another, as with a broken handshake. */
  public void acceptCrossedLinks() {
    checksNames = false;
  }

  /** Ends every cut and stale name, and the loss and delay of messages. */
  public void heal() {
    staleNames.clear();
    List.copyOf(cuts).forEach(Cut::heal);
    lossShare = 0;
    stragglingShare = 0;
  }

  @Nullable SimMachine resolve(SimMachine from, String address) {
    for (StaleName stale : staleNames) {
      if (stale.misled().get(from.index) && stale.name().equals(address)) {
        return stale.reached();
      }
    }
    return sim.machine(address);
  }

  boolean answersTo(SimMachine reached, String address) {
    return !checksNames || reached.address().equals(address);
  }

  boolean passes(SimMachine from, SimMachine to) {
    for (Cut cut : cuts) {
      if (cut.blocks(from.index, to.index)) {
        return false;
      }
    }
    return to.isPowered();
  }

  long upAtNanos(SimMachine from, SimMachine to) {
    return coldLinks == null ? 0 : coldLinks.upAtNanos(from, to);
  }

  long latencyNanos() {
    return random.nextLong(leastLatencyNanos, mostLatencyNanos + 1);
  }

  /** How much later than its turn a message comes. */
  long stragglingNanos() {
    boolean late = stragglingShare > 0 && random.nextDouble() < stragglingShare;
    return late ? random.nextLong(Simulation.MS << random.nextInt(3, 13)) : 0;
  }

  /** Notes a message, and says whether it is to be lost. */
  boolean sendsInVain(SimMachine from, String to, byte[] message) {
    for (Tap tap : taps) {
      tap.sent(from, to, message);
    }
    return isLost.test(message) || (lossShare > 0 && random.nextDouble() < lossShare);
  }

  /** Counts a message that is sent, and returns its real size. */
  long count(byte[] message) {
    long realBytes = sim.scale.ofMessage(message);
    messagesSent++;
    bytesSent += realBytes;
    return realBytes;
  }

  /** When a message that is given to a machine's network card reaches the other end. */
  long arrivalNanos(SimMachine from, long givenNanos, long sizeBytes) {
    from.sendsUntilNanos = Math.max(from.sendsUntilNanos, givenNanos) + sizeBytes * NANOS_PER_BYTE;
    return from.sendsUntilNanos + latencyNanos();
  }

  private static void resetOneWay(SimMachine from, SimMachine to) {
    SimProcess sender = from.process();
    if (sender != null) {
      sender.port.reset(to.address());
    }
  }

  private static BitSet indexes(Collection<SimMachine> machines) {
    BitSet indexes = new BitSet();
    machines.forEach(machine -> indexes.set(machine.index));
    return indexes;
  }
}
