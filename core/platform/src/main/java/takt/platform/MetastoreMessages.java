package takt.platform;

import java.util.List;
import org.jspecify.annotations.Nullable;
import takt.base.Message;
import takt.base.Metastore;

/** What a {@link MemberDialer} and a {@link MetastoreService} say to each other. */
final class MetastoreMessages {
  private MetastoreMessages() {}

  /** Answered with a {@link Welcome} once the member has written through a quorum. */
  @Message(tag = 300)
  record Hello(long search) {}

  @Message(tag = 301)
  record Welcome(long search) {}

  /** Echoed while the member is in touch with its own ZooKeeper server. */
  @Message(tag = 302)
  record Ping() {}

  @Message(tag = 303)
  record ReadCall(long call, String path, boolean latest) {}

  /** {@code found} is null if the entry is missing, or the metastore was not reached. */
  @Message(tag = 304)
  record ReadAnswer(long call, boolean reached, Metastore.@Nullable Found found) {}

  @Message(tag = 305)
  record ListCall(long call, String path) {}

  @Message(tag = 306)
  record ListAnswer(long call, @Nullable List<String> names) {}

  @Message(tag = 307)
  record WriteCall(long call, List<EncodedChange> steps) {}

  @Message(tag = 308)
  record WriteAnswer(long call, Metastore.Outcome outcome) {}

  /** Stands until it is ended, or the link breaks. */
  @Message(tag = 309)
  record StartWatch(String path) {}

  @Message(tag = 310)
  record EndWatch(String path) {}

  @Message(tag = 311)
  record EndAllWatches() {}

  /** See {@link Dialer.Listener#changed}. */
  @Message(tag = 312)
  record Changed(String path, long zxid) {}
}
