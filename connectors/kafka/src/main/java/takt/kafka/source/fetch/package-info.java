/**
 * Fetches committed records from any sound copy of a partition, and checks that none is missing.
 *
 * <h2>Losses</h2>
 *
 * <p>A reader that meets a flaw reads another copy. Input counts as lost only if every copy agrees.
 * A gap is passed over only if it is accepted, and most copies and all in sync have shown it. A
 * position's witness ({@code Marks}) is checked at each start and whenever a broker was away. A log
 * that has lost its end and grown again passes that check once in 2 million times.
 *
 * <h2>Memory and threads</h2>
 *
 * <p>A lane keeps a bounded number of bytes ({@code ReaderPartitions}), and further values are
 * fetched again when their batch runs. If even the records without their values do not fit, it
 * finds the batch's end in a few partitions at a time. A worker has one fetching thread for each
 * lane with partitions, and one for its cuts. With {@code EarlyDecoding}, a record's constructor
 * may run on another thread than its lane, and twice.
 */
@NullMarked
package takt.kafka.source.fetch;

import org.jspecify.annotations.NullMarked;
