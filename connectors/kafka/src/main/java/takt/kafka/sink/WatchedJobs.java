package takt.kafka.sink;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The exported jobs whose rows a sink's {@link GapWatch}es look after. Thread-safe. */
final class WatchedJobs {
  private final PinnedSink pinned;
  private final Map<EarlierPage, EarlierPage.Content> pages = new ConcurrentHashMap<>();

  WatchedJobs(PinnedSink pinned) {
    this.pinned = pinned;
  }

  /** Whether {@link #atHand} lacks some that may have written to this topic. */
  boolean needsPages(String topic, long identity) {
    return firstUnread(topic, identity) != null;
  }

  List<EarlierJob> atHand() {
    return Stream.concat(
            pinned.watchedJobs().stream(),
            pages.values().stream().flatMap(page -> page.jobs().stream()))
        .toList();
  }

  /** Reads those about a topic once. Returns false if one is lost. Blocks. */
  synchronized boolean readPages(String topic, long identity) throws IOException {
    for (EarlierPage page = firstUnread(topic, identity);
        page != null;
        page = firstUnread(topic, identity)) {
      Optional<EarlierPage.Content> content = page.read(pinned.connection(), pinned.pages());
      if (content.isEmpty()) {
        return false;
      }
      pages.put(page, content.get());
    }
    return true;
  }

  /** The pages from before the topic was made may have gone with the topic before it. */
  private @Nullable EarlierPage firstUnread(String topic, long identity) {
    EarlierPage page = pinned.watchedPage();
    while (page != null && page.isAbout(topic, identity)) {
      EarlierPage.Content content = pages.get(page);
      if (content == null) {
        return page;
      }
      page = content.before();
    }
    return null;
  }
}
