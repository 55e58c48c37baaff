package takt.base;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * The cluster's workers, as the leading coordinator last stored them. A worker's index in the list
 * is its seat, which it keeps through restarts.
 *
 * @param version rises with every change
 * @param copies how many copies of stored data the user asked for
 */
@Message(tag = 3)
public record Roster(long version, int copies, List<Member> members) {
  public static final Roster EMPTY = new Roster(0, 1, List.of());

  /**
   * One worker.
   *
   * @param host workers with the same host fail together
   * @param lanes how many threads it computes on, for each job
   * @param incarnation new with every start of the process, whose disk may then be old or empty
   */
  public record Member(
      String id, String address, String host, int lanes, long incarnation, Standing standing) {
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

  public Member member(int seat) {
    return members.get(seat);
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
