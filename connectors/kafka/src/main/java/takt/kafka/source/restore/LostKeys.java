package takt.kafka.source.restore;

import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.Optional;
import takt.kafka.ingest.OpenClaims;
import takt.kafka.source.PinnedTopic;

/**
 * A mirror has none of its topic's idempotency keys, and nothing shows that the topic took none
 * after the export. So a job in a mirror takes no new key for as long as one of those could come
 * again, unless the operator accepts that. See journal/bugs/R5-A17-restores-prove-or-refuse.md.
 */
public final class LostKeys {
  /**
   * For {@code accept=}. It gains a submit or requests that are otherwise refused. Off because a
   * request could be stored twice. Turn it on once no client sends an earlier request again.
   */
  public static final String RISK = "lost_keys";

  /** Twice the life of a key, for wrong clocks and callers who were turned away late. */
  private static final Duration MAY_RETURN_FOR = OpenClaims.MATTER_FOR.multipliedBy(2);

  private LostKeys() {}

  /** See {@link PinnedTopic#lacksKeysUntilMs}, for a job that moves to a mirror at this time. */
  public static long untilMs(long nowMs) {
    return nowMs + MAY_RETURN_FOR.toMillis();
  }

  /** Whether keys that are lacking until this time matter now. */
  public static boolean matter(long untilMs, Collection<String> accepted, long nowMs) {
    return nowMs < untilMs && !accepted.contains(RISK);
  }

  /** Why the job takes no request whose key it does not know. */
  public static Optional<String> refusal(PinnedTopic pinned, long nowMs) {
    return pinned.accepted() != null && matter(pinned.lacksKeysUntilMs(), pinned.accepted(), nowMs)
        ? Optional.of(
            ("topic '%s' is a mirror, and lacks the idempotency keys of the job's former input, so a request that was"
                    + " sent there would be stored twice. The job takes no new key until %s. Once no client sends an"
                    + " earlier request again, give 'takt reconnect' the source's address with accept=%s")
                .formatted(pinned.topic(), Instant.ofEpochMilli(pinned.lacksKeysUntilMs()), RISK))
        : Optional.empty();
  }
}
