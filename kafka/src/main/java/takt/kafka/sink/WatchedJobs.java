package takt.kafka.sink;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The exported jobs whose rows a sink's {@link GapWatch}es look after. Thread-safe. */
final class WatchedJobs {
  private final PinnedSink pinned;
  private volatile List<EarlierJob> jobs;
  private volatile boolean hasPages;

  WatchedJobs(PinnedSink pinned) {
    this.pinned = pinned;
    jobs = pinned.watchedJobs();
  }

  /** Whether {@link #atHand} lacks some that may have written to this topic. */
  boolean needsPages(String topic, long identity) {
    EarlierPage page = pinned.watchedPage();
    return !hasPages && page != null && page.isAbout(topic, identity);
  }

  List<EarlierJob> atHand() {
    return jobs;
  }

  /** Reads them once. Returns false if one is lost. Blocks. */
  synchronized boolean readPages() throws IOException {
    EarlierPage page = pinned.watchedPage();
    if (hasPages || page == null) {
      return true;
    }
    Optional<List<EarlierJob>> paged = page.readAll(pinned.connection(), pinned.pages());
    if (paged.isPresent()) {
      jobs = Stream.concat(pinned.watchedJobs().stream(), paged.get().stream()).toList();
      hasPages = true;
    }
    return hasPages;
  }
}
