package takt.platform;

import java.util.List;
import org.jspecify.annotations.Nullable;
import takt.base.Metastore;

/** What a {@link MemberDialer} and a {@link MetastoreService} say to each other. */
final class MetastoreMessages {
  private MetastoreMessages() {}

  /** Answered with a {@link Welcome} once the member has written through a quorum. */
  record Hello(long search) {}

  record Welcome(long search) {}

  /** Echoed while the member is in touch with its own ZooKeeper server. */
  record Ping() {}

  record ReadCall(long call, String path, boolean latest) {}

  /** {@code found} is null if the entry is missing, or the metastore was not reached. */
  record ReadAnswer(long call, boolean reached, Metastore.@Nullable Found found) {}

  record ListCall(long call, String path) {}

  record ListAnswer(long call, @Nullable List<String> names) {}

  record WriteCall(long call, List<Step> steps) {}

  record WriteAnswer(long call, Metastore.Outcome outcome) {}

  /** Stands until it is ended, or the link breaks. */
  record StartWatch(String path) {}

  record EndWatch(String path) {}

  record EndAllWatches() {}

  /** See {@link Dialer.Listener#changed}. */
  record Changed(String path, long zxid) {}
}
