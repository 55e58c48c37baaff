package takt.base;

import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * The cluster's workers, as the leading coordinator last stored them. A worker's index in the list
 * is its seat, which it keeps through restarts.
 *
 * @param version rises with every change
 * @param copies how many copies of stored data the user asked for
 * @param spares the seats whose machine has no core left for them. They have no place in the {@link
 *     Grid} and hold copies only of lineage, where the others are too few.
 * @param retiring the seats that were told to leave and have not left. One that goes down stays
 *     among them, and is {@link Standing#LEAVING} again when it is back.
 * @param level the version of the {@link Protocol} that all coordinators and workers have, or 0
 *     before version 5. It never falls, and older nodes are refused.
 */
@Message(tag = 3)
@Dropped(in = 4, components = Roster.Former.class)
public record Roster(
    long version,
    int copies,
    List<Member> members,
    @Since(2) BitSet spares,
    @Since(3) BitSet retiring,
    @Since(5) @Added(5) int level) {
  public static final Roster EMPTY = new Roster(0, 1, List.of());

  public Roster(long version, int copies, List<Member> members) {
    this(version, copies, members, new BitSet(), new BitSet());
  }

  public Roster(long version, int copies, List<Member> members, BitSet spares, BitSet retiring) {
    this(version, copies, members, spares, retiring, 0);
  }

  /** From these, version 3 guessed whether a worker that is down had a last copy. */
  record Former(@Since(3) BitSet emptied, @Since(3) List<BitSet> fewHolders) {}

  /**
   * One worker.
   *
   * @param host workers with the same host fail together
   * @param lanes how many threads it computes on, for each job
   * @param incarnation new with every start of the process, whose disk may then be old or empty
   */
  public record Member(
      String id, String address, String host, int lanes, long incarnation, Standing standing) {
    /** Names its machine as far as its options tell. A host may be a whole rack or zone. */
    public String machine() {
      return host + "/" + addressWithoutPort();
    }

    public String addressWithoutPort() {
      return address.substring(0, Math.max(0, address.lastIndexOf(':')));
    }

    public Member with(Standing next) {
      return new Member(id, address, host, lanes, incarnation, next);
    }
  }

  /** What the cluster expects of a worker. */
  public enum Standing {
    /** Takes work and copies. */
    UP,
    /** Answers, but hands over its work and copies. */
    LEAVING,
    /** Does not answer, and may come back. */
    DOWN,
    /** Has left for good. A newcomer may take the seat. */
    GONE;

    public boolean answers() {
      return this == UP || this == LEAVING;
    }
  }

  /** Whether what came with this version of the protocol may be stored and relied on. */
  public boolean hasLevel(int protocol) {
    return level >= protocol;
  }

  public Member member(int seat) {
    return members.get(seat);
  }

  public boolean isSpare(int seat) {
    return spares.get(seat);
  }

  /** The same workers, as if each had cores of its own. */
  public Roster withoutSpares() {
    return new Roster(version, copies, members, new BitSet(), retiring, level);
  }

  /** The same workers, as if those that are down were up. */
  public Roster withNoneDown() {
    List<Member> all =
        members.stream().map(m -> m.standing() == Standing.DOWN ? m.with(Standing.UP) : m).toList();
    return new Roster(version, copies, all, spares, retiring, level);
  }

  /** An earlier release stored only the standing. */
  public boolean isRetiring(int seat) {
    return retiring.get(seat) || member(seat).standing() == Standing.LEAVING;
  }

  /**
   * Whether the workers that stay are on several hosts, but fewer than two of those have a worker
   * up. What is stored now would be lost with one host.
   */
  public boolean lacksSecondHost() {
    IntStream staying = IntStream.of(seats(s -> s != Standing.GONE)).filter(s -> !isRetiring(s));
    return copies > 1
        && hosts(IntStream.of(seats(s -> s == Standing.UP))) < 2
        && hosts(staying) >= 2;
  }

  /** Whether the workers that are up, and so stay, can hold all copies where they belong. */
  public boolean canHoldAllCopies() {
    return seats(s -> s == Standing.UP).length >= copies && !lacksSecondHost();
  }

  private long hosts(IntStream seats) {
    return seats.mapToObj(seat -> member(seat).host()).distinct().count();
  }

  /** The seats that have a place in the {@link Grid}, in rising order. */
  public int[] placed() {
    return IntStream.of(seats(s -> s != Standing.GONE)).filter(seat -> !isSpare(seat)).toArray();
  }

  /** The seats whose standing passes the test, in rising order. */
  public int[] seats(Predicate<Standing> test) {
    return IntStream.range(0, members.size())
        .filter(seat -> test.test(member(seat).standing()))
        .toArray();
  }

  /** The seat of the worker with this id, or -1. */
  public int seatOf(String id) {
    return IntStream.range(0, members.size())
        .filter(seat -> member(seat).id().equals(id))
        .findFirst()
        .orElse(-1);
  }
}
