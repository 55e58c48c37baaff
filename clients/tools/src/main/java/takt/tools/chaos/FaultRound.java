package takt.tools.chaos;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.random.RandomGenerator;

/**
 * Faults that overlap, after which every node is brought back. A round is drawn from the seed
 * alone; only who leads is looked up when it is played.
 *
 * @param downMs from the last blow until the nodes start to come back
 * @param healGapMs between their returns
 */
record FaultRound(List<Blow> blows, long downMs, long healGapMs) {
  enum Harm {
    KILL,
    FREEZE,
    /** A kill, and a restart on an empty folder. */
    WIPE,
    /** A kill, and a restart on an earlier copy of the folder. */
    ROLL_BACK,
    /** A kill, and a restart with flipped bits in some blocks and the ends cut off others. */
    DAMAGE;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }
  }

  enum Target {
    ANY_WORKER,
    /**
     * The only worker whose disk loses data under load. Nobody can tell when all copies are made
     * while writes go on, and until then the promise covers one disk.
     */
    WEAK_WORKER,
    LEADING_COORDINATOR,
    ANY_COORDINATOR,
    METASTORE_LEADER,
    ANY_MEMBER,
    ANY_BROKER,
    /** The only broker whose disk loses data. */
    WEAK_BROKER,
    EVERY_NODE
  }

  /**
   * One fault.
   *
   * @param afterMs the pause before it
   * @param lot settles which node is hit, and how its data is
   */
  record Blow(long afterMs, Harm harm, Target target, long lot) {}

  private static final List<Target> FREEZABLE =
      List.of(
          Target.ANY_WORKER,
          Target.ANY_WORKER,
          Target.ANY_WORKER,
          Target.LEADING_COORDINATOR,
          Target.LEADING_COORDINATOR,
          Target.ANY_COORDINATOR,
          Target.METASTORE_LEADER,
          Target.ANY_MEMBER);

  private static final List<Target> DISKS =
      List.of(
          Target.WEAK_WORKER,
          Target.WEAK_WORKER,
          Target.WEAK_WORKER,
          Target.METASTORE_LEADER,
          Target.ANY_MEMBER,
          Target.LEADING_COORDINATOR);

  /** At most one blow of a round costs a disk. */
  static FaultRound draw(RandomGenerator random) {
    List<Blow> blows = new ArrayList<>();
    int count = 1 + random.nextInt(3);
    int diskAt = random.nextInt(2 * count);
    for (int i = 0; i < count; i++) {
      // The later ones come at once, or while the recovery from the first is under way.
      long afterMs = i > 0 && random.nextBoolean() ? 0 : random.nextLong(i == 0 ? 4000 : 2000);
      Target target = pick(i == diskAt ? DISKS : FREEZABLE, random);
      Harm harm = pick(harms(target, i == diskAt), random);
      blows.add(new Blow(afterMs, harm, target, random.nextLong()));
    }
    if (random.nextInt(10) == 0) {
      blows.add(new Blow(random.nextLong(1000), Harm.KILL, Target.EVERY_NODE, 0));
    }
    return new FaultRound(List.copyOf(blows), random.nextLong(100, 6000), random.nextLong(1000));
  }

  /** Adds up to two blows to Kafka's brokers, anywhere among the others. */
  FaultRound withBrokers(RandomGenerator random) {
    List<Blow> more = new ArrayList<>(blows);
    for (int left = random.nextInt(3); left > 0; left--) {
      boolean disk = random.nextInt(3) == 0;
      Target target = disk ? Target.WEAK_BROKER : Target.ANY_BROKER;
      Blow blow =
          new Blow(
              random.nextLong(2000), pick(harms(target, disk), random), target, random.nextLong());
      more.add(random.nextInt(more.size() + 1), blow);
    }
    return new FaultRound(List.copyOf(more), downMs, healGapMs);
  }

  private static List<Harm> harms(Target target, boolean disk) {
    if (!disk) {
      return List.of(Harm.KILL, Harm.FREEZE);
    }
    return target == Target.WEAK_WORKER
        ? List.of(Harm.WIPE, Harm.ROLL_BACK, Harm.DAMAGE)
        : List.of(Harm.WIPE, Harm.ROLL_BACK);
  }

  private static <T> T pick(List<T> choices, RandomGenerator random) {
    return choices.get(random.nextInt(choices.size()));
  }
}
