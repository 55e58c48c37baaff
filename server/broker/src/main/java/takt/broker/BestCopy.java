package takt.broker;

import static java.util.Comparator.comparingInt;
import static java.util.Comparator.comparingLong;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Chooses, among the brokers' copies of a partition, the log that holds every acknowledged record,
 * or finds that none is known to. Two rules decide.
 *
 * <p>Which branch: follow the copies from the start to the furthest end. Where they diverge, take
 * the side with the highest rank, which is its {@link RecordedLogEnd#matched} epoch, and then the
 * side with the later records. A broker notes that epoch before it helps to acknowledge anything in
 * it. So one that acknowledged record X in epoch E ranks E or more. Every leader from E on has had
 * X, so a copy with Y in its place ranks lower, however old it is. The epoch of a copy's last
 * record would not do, since a new leader acknowledges older records without writing any.
 *
 * <p>How far: a copy that Kafka trusts has had every acknowledged record, and its ledger says where
 * it ended. Such a copy is a <em>witness</em>. Damage that no copy makes up for is dropped only if
 * it lies beyond the end of a witness. {@code BestCopyTest} checks both rules against a model of
 * Kafka.
 *
 * @param best what to go on with; after a loss, it skips every offset that is known to have been
 *     used
 * @param rank for a copy that has been made equal to it
 * @param loss what is missing, or may be
 */
record BestCopy(Copy best, int rank, Optional<String> loss) {
  /** One broker's copy, and whether the metadata has it in sync or eligible to lead. */
  record Claim(Copy copy, boolean trusted) {}

  /** A copy, cut back to the part that is still a candidate. */
  private record Branch(Copy copy, int rank, boolean witness) {
    Branch upTo(long end) {
      long needed = copy.reach().end() < 0 ? copy.end() : copy.reach().end();
      return new Branch(copy.upTo(end), rank, witness && end >= needed);
    }

    /**
     * Whether this is a witness that shows a log to be complete. Where damage hides its epochs it
     * may only seem to diverge from that log, and then proves nothing.
     */
    boolean vouchesFor(Copy log) {
      long fork = copy.fork(log);
      return witness
          && (fork == Long.MAX_VALUE
              ? log.end() >= copy.end()
              : copy.lost().isEmpty() || copy.knowsEpochAt(fork));
    }
  }

  /**
   * Compares the copies.
   *
   * @param epoch the partition's latest
   */
  static BestCopy among(List<Claim> claims, int epoch) {
    List<Copy> copies = claims.stream().map(Claim::copy).toList();
    List<Branch> all = claims.stream().map(claim -> branch(claim, copies, epoch)).toList();
    int rank = all.stream().mapToInt(Branch::rank).max().orElseThrow();
    long acknowledged = copies.stream().mapToLong(c -> c.reach().acknowledged()).max().orElse(0);

    List<Branch> left = new ArrayList<>(all);
    while (left.stream().anyMatch(Branch::witness)) {
      Branch best = best(left);
      List<Span> gaps = best.copy.gaps(copies);
      if (!gaps.isEmpty()) {
        left.set(left.indexOf(best), best.upTo(gaps.get(0).from()));
      } else if (best.copy.end() >= acknowledged
          && left.stream().anyMatch(each -> each.vouchesFor(best.copy))) {
        return new BestCopy(best.copy, rank, Optional.empty());
      } else {
        break;
      }
    }

    // A lost end with unknown epochs is left out, or it would seem to diverge from every other
    // copy, and so hide their records.
    Copy rest = best(all.stream().map(each -> each.upTo(each.copy.knownEnd())).toList()).copy;
    rest = rest.upTo(copies.stream().mapToLong(Copy::end).max().orElseThrow());
    List<String> missing = new ArrayList<>();
    rest.gaps(copies).forEach(gap -> missing.add(gap.toString()));
    if (missing.isEmpty() || all.stream().noneMatch(Branch::witness)) {
      missing.add("any records from offset " + rest.end() + " on");
    }
    return new BestCopy(rest, rank, Optional.of("lacks " + String.join(", and ", missing)));
  }

  /**
   * A folder that release 0.1.0 wrote has no ledger, so there the metadata must say which copy is
   * current.
   */
  private static Branch branch(Claim claim, List<Copy> copies, int epoch) {
    Copy copy = claim.copy.informedBy(copies);
    boolean inherited = claim.trusted && copy.reach().equals(RecordedLogEnd.NONE) && copy.end() > 0;
    int rank = Math.max(inherited ? epoch : copy.reach().matched(), Span.lastEpoch(copy.spans()));
    return new Branch(copy, rank, claim.trusted && copy.reach().isKnown());
  }

  private static Branch best(List<Branch> branches) {
    List<Branch> left = new ArrayList<>(branches);
    while (true) {
      long fork = left.stream().mapToLong(each -> firstFork(each, left)).min().orElseThrow();
      if (fork == Long.MAX_VALUE) {
        return left.stream()
            .max(
                comparingLong((Branch each) -> each.copy.end())
                    .thenComparing(each -> each.copy.lost().isEmpty()))
            .orElseThrow();
      }
      Branch winner =
          left.stream()
              .filter(each -> firstFork(each, left) == fork)
              .max(
                  comparingInt((Branch each) -> rankOfSide(each, fork, left))
                      .thenComparingInt(each -> Span.lastEpoch(each.copy.spans())))
              .orElseThrow();
      left.removeIf(each -> each.copy.fork(winner.copy) == fork);
    }
  }

  private static long firstFork(Branch branch, List<Branch> all) {
    return all.stream().mapToLong(other -> branch.copy.fork(other.copy)).min().orElseThrow();
  }

  private static int rankOfSide(Branch branch, long fork, List<Branch> all) {
    return all.stream()
        .filter(each -> each.copy.agreement(branch.copy) > fork)
        .mapToInt(Branch::rank)
        .reduce(branch.rank, Math::max);
  }
}
