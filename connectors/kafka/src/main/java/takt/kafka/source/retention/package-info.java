/**
 * Keeps a job's input from being lost: consumer groups that hold it against trimming, and checks of
 * the topic's settings.
 *
 * <h2>Consumer groups</h2>
 *
 * <p>A job leaves the group of its lag alone while that has an offset which something else has
 * committed. Its own group {@code takt-reach-NAME-ID} always shows the lag. The brokers do not show
 * a classic group's subscriptions while it rebalances, so a trim waits for such a group unless it
 * has a commit on the topic.
 */
@NullMarked
package takt.kafka.source.retention;

import org.jspecify.annotations.NullMarked;
