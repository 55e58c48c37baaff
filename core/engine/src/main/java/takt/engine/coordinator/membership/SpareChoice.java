package takt.engine.coordinator.membership;

import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import takt.base.Roster;
import takt.base.Roster.Member;
import takt.base.Roster.Standing;
import takt.engine.policy.SpreadTuning;
import takt.engine.protocol.Machine;

/**
 * Chooses a roster's spares. Where a machine has more lanes than cores, its workers get places
 * until their lanes cover half of the cores, since each also runs a loop, writes blocks and
 * compiles. The rest are spares. Its hosts take turns, since copies belong on different ones. A
 * spare takes the place of a worker of its machine that goes down, so the grid keeps its shape.
 */
final class SpareChoice {
  private final Roster before;
  private final List<Member> members;
  private final Function<Member, Machine> machineOf;
  private final Machines machines;
  private final boolean jobsRun;
  private final BitSet spares = new BitSet();

  /**
   * @param jobsRun if so, no worker that answers loses its place
   */
  SpareChoice(
      Roster before, List<Member> members, Function<Member, Machine> machineOf, boolean jobsRun) {
    this.before = before;
    this.members = members;
    this.machineOf = machineOf;
    machines = new Machines(members, machineOf);
    this.jobsRun = jobsRun;
  }

  BitSet spares() {
    List<Integer> seats = inOrder();
    seats.stream()
        .collect(Collectors.groupingBy(machines::of, LinkedHashMap::new, Collectors.toList()))
        .forEach(this::chooseOnMachine);
    List<Integer> up = seats.stream().filter(seat -> standing(seat) == Standing.UP).toList();
    int fewest = Math.max(SpreadTuning.FEWEST_HOLDERS, before.copies() + 1);
    Set<String> hosts = new HashSet<>();
    up.stream().filter(seat -> !spares.get(seat)).forEach(seat -> hosts.add(host(seat)));
    for (int seat : up) {
      if (hosts.size() < fewest && hosts.add(host(seat))) {
        spares.clear(seat);
      }
    }
    long holders = up.stream().filter(seat -> !spares.get(seat)).count();
    up.stream().filter(spares::get).limit(Math.max(0, fewest - holders)).forEach(spares::clear);
    return spares;
  }

  /** The seats that have not left, by their claim to a place. */
  private List<Integer> inOrder() {
    Comparator<Integer> byStanding =
        Comparator.comparing((Integer seat) -> !standing(seat).answers())
            .thenComparing(seat -> standing(seat) == Standing.LEAVING);
    List<Integer> seats =
        IntStream.range(0, members.size())
            .filter(seat -> standing(seat) != Standing.GONE)
            .boxed()
            .sorted(byStanding.thenComparing(seat -> !hadPlace(seat)))
            .toList();
    Map<String, Integer> taken = new HashMap<>();
    int[] turns = new int[members.size()];
    seats.forEach(seat -> turns[seat] = taken.merge(host(seat), 1, Integer::sum));
    return seats.stream()
        .sorted(
            byStanding.thenComparing(seat -> !stays(seat)).thenComparingInt(seat -> turns[seat]))
        .toList();
  }

  private void chooseOnMachine(Machines.Shared machine, List<Integer> seats) {
    // A new leader has not heard every worker, and cannot count their lanes.
    boolean isCrowded =
        machine.isCrowded() || (seats.stream().anyMatch(before::isSpare) && isASpareUnheard());
    int room = isCrowded ? (machine.cores() + 1) / 2 : Integer.MAX_VALUE;
    for (int seat : seats) {
      spares.set(seat, machine.cores() == 0 ? before.isSpare(seat) : room <= 0 && !stays(seat));
      room -= members.get(seat).lanes();
    }
  }

  private boolean isASpareUnheard() {
    return before.spares().stream()
        .anyMatch(seat -> machineOf.apply(members.get(seat)).cores().isEmpty());
  }

  private boolean stays(int seat) {
    return jobsRun && hadPlace(seat) && standing(seat).answers();
  }

  private String host(int seat) {
    return members.get(seat).host();
  }

  private boolean hadPlace(int seat) {
    return seat < before.members().size()
        && before.member(seat).standing() != Standing.GONE
        && !before.isSpare(seat);
  }

  private Standing standing(int seat) {
    return members.get(seat).standing();
  }
}
