/**
 * Appends the records of requests to a job's topic, and those of a repeated request only once.
 *
 * <p>A key costs one more round of replication, for its {@code Claim}. Before records are sent
 * again, their partition is searched for them, so a broker need not remember the producer for long.
 * Only time forgets a key, as {@code ClaimAges} counts it, and without {@code KeyRoom} new keys are
 * refused. The {@code ClaimTopic} is kept by size alone if Takt may alter it. Otherwise a broker
 * whose clock is a day off can delete keys.
 *
 * <p>If {@code max.message.bytes} is lowered, requests go in smaller pieces. One that has begun,
 * and then meets a single record that no longer fits, stays open until the limit is raised.
 */
@NullMarked
package takt.kafka.ingest;

import org.jspecify.annotations.NullMarked;
