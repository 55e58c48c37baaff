package takt.engine.coordinator.membership;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import takt.base.Kernel;
import takt.base.Roster.Member;
import takt.base.Roster.Standing;
import takt.engine.protocol.Machine;

/**
 * Which workers share a machine's cores: those on one running kernel, whatever hosts they name. A
 * worker whose kernel is unknown goes by its address.
 */
public final class Machines {
  /** One machine, and its workers that have not left. */
  public static final class Shared {
    private final BitSet seats = new BitSet();
    private final BitSet cores = new BitSet();
    private int lanes;

    /** How many cores its workers may run on; 0 if that is unknown. */
    public int cores() {
      return cores.cardinality();
    }

    public boolean isCrowded() {
      return lanes > cores();
    }

    public boolean hasAnyOf(BitSet others) {
      return seats.intersects(others);
    }
  }

  private final List<Shared> bySeat = new ArrayList<>();

  public Machines(List<Member> members, Function<Member, Machine> machineOf) {
    List<Machine> told = members.stream().map(machineOf).toList();
    Set<Long> cloned = clonedBoots(told);
    Map<String, String> nameAtAddress = new HashMap<>();
    for (int seat = 0; seat < told.size(); seat++) {
      Kernel kernel = told.get(seat).kernel();
      if (kernel.isKnown()) {
        nameAtAddress.put(members.get(seat).addressWithoutPort(), name(kernel, cloned));
      }
    }
    Map<String, Shared> byName = new HashMap<>();
    for (int seat = 0; seat < told.size(); seat++) {
      Member member = members.get(seat);
      Machine its = told.get(seat);
      String name =
          its.kernel().isKnown()
              ? name(its.kernel(), cloned)
              : nameAtAddress.getOrDefault(member.addressWithoutPort(), member.machine());
      Shared shared = byName.computeIfAbsent(name, unused -> new Shared());
      bySeat.add(shared);
      if (member.standing() != Standing.GONE) {
        shared.seats.set(seat);
        shared.cores.or(its.cores());
        shared.lanes += its.cores().isEmpty() ? 0 : member.lanes();
      }
    }
  }

  public Shared of(int seat) {
    return bySeat.get(seat);
  }

  private static String name(Kernel kernel, Set<Long> cloned) {
    return kernel.boot() + (cloned.contains(kernel.boot()) ? "@" + kernel.addresses() : "");
  }

  /** One network of one kernel has one set of addresses, so two sets prove a clone. */
  private static Set<Long> clonedBoots(List<Machine> machines) {
    Map<List<Long>, Integer> addresses = new HashMap<>();
    Set<Long> cloned = new HashSet<>();
    for (Machine machine : machines) {
      Kernel kernel = machine.kernel();
      Integer other = addresses.put(List.of(kernel.boot(), kernel.network()), kernel.addresses());
      if (other != null && other != kernel.addresses()) {
        cloned.add(kernel.boot());
      }
    }
    return cloned;
  }
}
