package takt.engine.worker;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** Looks at one attempt's reading of the source, and tells the worker's {@link SourceAccess}. */
final class ReadWatch {
  private static final String OPENING = "the source to open";

  private final Site site;
  private final Schedule schedule;

  /** The feeds that have partitions. */
  private final List<Feed> feeds;

  private long readThrough;

  ReadWatch(Site site, Schedule schedule) {
    this.site = site;
    this.schedule = schedule;
    feeds = Arrays.stream(site.feeds).filter(Feed::hasPartitions).toList();
    readThrough = site.start.committed().batch();
  }

  /** Whether the attempt has partitions here, and still runs. */
  boolean isActive() {
    return !feeds.isEmpty() && site.scope.isOpen() && !site.start.ended();
  }

  /** Call only while {@link #isActive}. */
  void review(SourceAccess access) {
    noteProgress(access);
    Feed unready = schedule.unreadyFeed();
    if (unready == null) {
      feeds.stream()
          .filter(Feed::isOpening)
          .findFirst()
          .ifPresentOrElse(feed -> access.isStuck(nextRead(feed), OPENING), () -> allOpen(access));
      return;
    }
    long batch = schedule.nextBatch();
    String why = unready.waitingFor();
    String what = why.isEmpty() ? "the source to give batch " + batch : why;
    if (site.job.mode().paced() || !why.isEmpty()) {
      access.isStuck(new SourceAccess.Read(site.job.originMs(), batch, unready.positions()), what);
    } else {
      access.isIdle(what);
    }
  }

  /** Tells of a failure that ends the attempt, and may pass. */
  void failed(SourceAccess access, String message) {
    if (isActive()) {
      noteProgress(access);
      access.isStuck(nextRead(slowest()), "the source, which failed with: " + message);
    }
  }

  /** An attempt that runs no batch makes no read that could end an earlier attempt's wait. */
  private void allOpen(SourceAccess access) {
    access.passed(OPENING);
    if (site.start.runsNoBatch()) {
      access.isUnused();
    }
  }

  private void noteProgress(SourceAccess access) {
    if (slowest().lastBatch() > readThrough) {
      readThrough = slowest().lastBatch();
      access.works();
    }
  }

  private Feed slowest() {
    return feeds.stream().min(Comparator.comparingLong(Feed::lastBatch)).orElseThrow();
  }

  private SourceAccess.Read nextRead(Feed feed) {
    return new SourceAccess.Read(site.job.originMs(), feed.lastBatch() + 1, feed.positions());
  }
}
