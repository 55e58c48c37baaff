package takt.platform.metastore;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.platform.metastore.Inquiry.Report;

/** A member's asking of the others whether it may join them, and then stay. Blocks. */
final class JoinPermission {
  private static final Logger LOG = LoggerFactory.getLogger(JoinPermission.class);
  private static final long ASK_LIMIT_MS = 2_000;
  private static final long ASK_GAP_MS = 100;
  private static final long OFFER_GAP_MS = 1_000;
  private static final long REMINDER_GAP_NANOS = 10_000_000_000L;

  private final int self;
  private final int members;
  private final Set<Integer> gone;
  private final Inquiry inquiry;
  private long reminderNanos = System.nanoTime() + REMINDER_GAP_NANOS;

  JoinPermission(int self, int members, Set<Integer> gone, Inquiry inquiry) {
    this.self = self;
    this.members = members;
    this.gone = gone;
    this.inquiry = inquiry;
  }

  int self() {
    return self;
  }

  /** Empty if the member does not answer. */
  Optional<Report> ask(int member) {
    return Optional.ofNullable(inquiry.ask(Set.of(member), ASK_LIMIT_MS).get(member));
  }

  /** Throws a {@link takt.platform.SetupException} if the member is on another cluster's folder. */
  Census census(Report own) {
    Set<Integer> others =
        IntStream.range(0, members).filter(i -> i != self).boxed().collect(Collectors.toSet());
    Map<Integer, Report> reports = new TreeMap<>(inquiry.ask(others, ASK_LIMIT_MS));
    reports.put(self, own);
    Census census = new Census(self, members, reports);
    census.requireOwnCluster();
    return census;
  }

  /** Asks all, this member too, about their trees after a write. */
  TreeAudit audit(long zxid) {
    Set<Integer> all = IntStream.range(0, members).boxed().collect(Collectors.toSet());
    return new TreeAudit(members, inquiry.answers(all, zxid, ASK_LIMIT_MS));
  }

  /** Offers the last writes of this member's unreadable files, if the others wait for those. */
  void offerTail(Census census, Path files) throws IOException, InterruptedException {
    Optional<Integer> restoredJob = census.restoredJob(gone);
    if (restoredJob.isPresent()) {
      LogTail.after(census.report(restoredJob.get()).progress(), files)
          .ifPresent(tail -> inquiry.send(restoredJob.get(), tail));
      Thread.sleep(OFFER_GAP_MS);
    }
  }

  /** Pauses if there is none, and now and then says why. */
  Optional<Floor> floorOrPause(Census census) throws InterruptedException {
    Optional<Floor> floor = census.floor(gone);
    if (floor.isEmpty()) {
      if (System.nanoTime() - reminderNanos > 0) {
        reminderNanos = System.nanoTime() + REMINDER_GAP_NANOS;
        LOG.warn("{}", census.whyWaiting());
      }
      Thread.sleep(ASK_GAP_MS);
    }
    return floor;
  }
}
