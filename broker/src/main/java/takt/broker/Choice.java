package takt.broker;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingLong;

import java.util.ArrayList;
import java.util.List;

/**
 * Picks the copy of a partition that holds every acknowledged record, though one disk may be old,
 * empty or cut short.
 *
 * <p>The epoch of a copy's last record does not show that. A new leader acknowledges records of
 * older epochs without writing one of its own, so a copy that ends in epoch 1 may hold what was
 * acknowledged in epoch 3, while one that ends in epoch 2 is a dead branch.
 *
 * <p>The rule: follow the copies from the start to the furthest end. Where they part, take the side
 * that has a trusted copy, and if both have, the side with the highest rank. A copy is trusted if
 * the newest metadata has its broker in sync or eligible to lead. It ranks 2E + 1 if its broker has
 * led epoch E or has had a record of it, and 2E if it is trusted and its broker has followed E.
 *
 * <p>The argument: Kafka trusts at least two copies, so one of them is on a good disk, and holds
 * all that was acknowledged. Say that it has X, acknowledged in epoch E, where the other side has
 * Y. It ranks 2E or more. No leader from E on has had Y, so Y's side ranks lower, unless it has a
 * trusted copy that followed some epoch F from E on. That copy lacks X, so it is the old disk, and
 * its broker has since got X from the leader of F or a later one. That disk is good, and ranks
 * above 2F. {@code ChoiceTest} holds the rule against a model of Kafka.
 */
final class Choice {
  /** One broker's copy, and whether it is trusted. */
  record Claim(Copy copy, boolean trusted) {
    int rank() {
      return Math.max(2 * copy.roles().led() + 1, trusted ? 2 * copy.roles().followed() : -1);
    }
  }

  /** The copies that go the same way from a fork. */
  private record Side(Copy copy, boolean trusted, int rank) {}

  private Choice() {}

  static Copy best(List<Claim> claims) {
    // One trusted copy alone may be the old disk. With no bad disk, ranks are enough.
    boolean trustCounts = claims.stream().filter(Claim::trusted).count() >= 2;
    List<Claim> left = new ArrayList<>(claims);
    while (true) {
      long fork = left.stream().mapToLong(claim -> firstFork(claim.copy, left)).min().orElseThrow();
      if (fork == Long.MAX_VALUE) {
        return left.stream()
            .map(Claim::copy)
            .max(comparingLong(Copy::end).thenComparing(copy -> copy.lost().isEmpty()))
            .orElseThrow();
      }
      Copy winner =
          left.stream()
              .filter(claim -> firstFork(claim.copy, left) == fork)
              .map(claim -> side(claim.copy, fork, left))
              .max(
                  comparing((Side side) -> trustCounts && side.trusted)
                      .thenComparingInt(Side::rank)
                      .thenComparing(Side::trusted)
                      .thenComparingLong(side -> side.copy.end()))
              .orElseThrow()
              .copy;
      left.removeIf(claim -> claim.copy.fork(winner) == fork);
    }
  }

  private static long firstFork(Copy copy, List<Claim> others) {
    return others.stream().mapToLong(other -> copy.fork(other.copy)).min().orElseThrow();
  }

  private static Side side(Copy copy, long fork, List<Claim> all) {
    List<Claim> with = all.stream().filter(each -> each.copy.agreement(copy) > fork).toList();
    return new Side(
        copy,
        with.stream().anyMatch(Claim::trusted),
        with.stream().mapToInt(Claim::rank).max().orElse(-1));
  }
}
