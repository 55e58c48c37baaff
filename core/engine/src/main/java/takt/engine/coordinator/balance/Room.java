package takt.engine.coordinator.balance;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import takt.base.CpuUse;
import takt.base.Roster;
import takt.engine.coordinator.membership.HeartbeatTable;
import takt.engine.coordinator.membership.Machines;
import takt.engine.policy.SpreadTuning;
import takt.engine.protocol.Heartbeat;

/** What the workers' cores and heaps have room for, by their latest heartbeats. */
final class Room {
  /** Workers that may run on the very same cores report the same time as left. */
  private record Cores(Machines.Shared machine, BitSet allowed) {}

  private final Roster roster;
  private final HeartbeatTable heartbeats;
  private final Machines machines;

  Room(Roster roster, HeartbeatTable heartbeats) {
    this.roster = roster;
    this.heartbeats = heartbeats;
    machines = heartbeats.machines(roster);
  }

  /** Measures a job on the workers that have its key groups. */
  Need.Sample sample(long job, BitSet holders) {
    Map<Cores, Integer> sharers = new HashMap<>();
    holders.stream().forEach(seat -> sharers.merge(coresOf(seat), 1, Integer::sum));
    double lanes = 0;
    double busy = 0;
    double available = 0;
    double heap = 0;
    for (int seat : holders.stream().toArray()) {
      Roster.Member member = roster.member(seat);
      Heartbeat heartbeat = heartbeats.of(member);
      Heartbeat.Job own = heartbeat == null ? null : heartbeat.job(job);
      lanes += member.lanes();
      if (heartbeat != null && own != null) {
        double left = cpuOf(seat).leftMillicores() / 1e3 / sharers.getOrDefault(coresOf(seat), 1);
        double allBusy = heartbeat.busyLanes();
        double othersBytes = heartbeat.stateBytes() - stateBytes(own);
        double roomBytes = SpreadTuning.HEAP_TIGHT * heartbeat.machine().heapBytes() - othersBytes;
        busy += busyLanes(own);
        available += Math.min(member.lanes(), allBusy + left);
        heap = Math.max(heap, stateBytes(own) / Math.max(1, roomBytes));
      }
    }
    return new Need.Sample(holders.cardinality(), busy / lanes, available / lanes, heap);
  }

  /** The share of its time that a job's busiest lane works, at least. */
  double busiest(long job, BitSet holders) {
    double busiest = 0;
    for (int seat : holders.stream().toArray()) {
      Heartbeat heartbeat = heartbeats.of(roster.member(seat));
      Heartbeat.Job own = heartbeat == null ? null : heartbeat.job(job);
      if (own != null) {
        double ofGroup = Arrays.stream(own.load().microsPerSecond()).max().orElse(0) / 1e6;
        busiest =
            Math.max(busiest, Math.max(ofGroup, busyLanes(own) / roster.member(seat).lanes()));
      }
    }
    return busiest;
  }

  /** The last batch that a committer has reported of the job, or -1. */
  long committed(long job) {
    long committed = -1;
    for (Roster.Member member : roster.members()) {
      Heartbeat heartbeat = heartbeats.of(member);
      Heartbeat.Job own = heartbeat == null ? null : heartbeat.job(job);
      Heartbeat.Commits commits = own == null ? null : own.committer();
      committed = commits == null ? committed : Math.max(committed, commits.committed());
    }
    return committed;
  }

  /** How many of these workers it takes for so much state to leave their heaps short of tight. */
  int workersFor(long stateBytes, BitSet seats) {
    double heapBytes =
        seats.stream()
            .mapToDouble(seat -> (double) heartbeats.machineOf(roster.member(seat)).heapBytes())
            .min()
            .orElse(Double.MAX_VALUE);
    return (int) Math.ceil(stateBytes / (SpreadTuning.HEAP_TIGHT * heapBytes));
  }

  /**
   * Those of the workers that find a core on their machine, if they claim them in this order.
   *
   * @param rivals the other half's workers, who get half of the cores of any machine they are on
   */
  BitSet withOwnCores(int[] seats, BitSet rivals) {
    Map<Machines.Shared, Integer> taken = new HashMap<>();
    BitSet kept = new BitSet();
    for (int seat : seats) {
      Machines.Shared machine = machines.of(seat);
      int lanes = roster.member(seat).lanes();
      int lanesBefore = taken.merge(machine, lanes, Integer::sum) - lanes;
      int copies = machine.hasAnyOf(rivals) ? 2 : 1;
      kept.set(seat, machine.cores() == 0 || lanesBefore * copies < machine.cores());
    }
    return kept;
  }

  /**
   * Those of the workers that are beyond the first few of a crowded machine, in this order. Their
   * messages and compilers would take the others' time.
   */
  BitSet crowding(int[] seats) {
    Map<Machines.Shared, Integer> taken = new HashMap<>();
    BitSet beyond = new BitSet();
    for (int seat : seats) {
      Machines.Shared machine = machines.of(seat);
      int count = taken.merge(machine, 1, Integer::sum);
      beyond.set(seat, machine.isCrowded() && count > SpreadTuning.SHARE_OF_A_CROWD);
    }
    return beyond;
  }

  /**
   * Those of the workers, in this order, whose cores have as much time left as the whole process of
   * one of these holders takes.
   */
  BitSet withTimeLeft(int[] seats, BitSet holders) {
    double each = holders.stream().map(seat -> cpuOf(seat).usedMillicores()).average().orElse(0);
    Map<Cores, Integer> comers = new HashMap<>();
    BitSet fitting = new BitSet();
    for (int seat : seats) {
      int count = comers.merge(coresOf(seat), 1, Integer::sum);
      fitting.set(seat, count * each <= cpuOf(seat).leftMillicores());
    }
    return fitting;
  }

  /**
   * On how many machines these workers have cores to themselves. Workers that name different hosts
   * count as different machines, unless they crowd one.
   */
  long machinesOf(BitSet seats) {
    return seats.stream()
        .<Object>mapToObj(
            seat ->
                machines.of(seat).isCrowded() ? machines.of(seat) : roster.member(seat).machine())
        .distinct()
        .count();
  }

  private Cores coresOf(int seat) {
    return new Cores(machines.of(seat), heartbeats.machineOf(roster.member(seat)).cores());
  }

  private CpuUse cpuOf(int seat) {
    Heartbeat heartbeat = heartbeats.of(roster.member(seat));
    return heartbeat == null ? CpuUse.UNKNOWN : heartbeat.cpu();
  }

  private static double busyLanes(Heartbeat.Job job) {
    return Arrays.stream(job.load().microsPerSecond()).sum() / 1e6;
  }

  private static double stateBytes(Heartbeat.Job job) {
    return (double) Arrays.stream(job.load().stateBytes()).sum();
  }
}
