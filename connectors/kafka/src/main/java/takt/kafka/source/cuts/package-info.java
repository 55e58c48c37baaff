/**
 * Decides which batch each record is in, and stores that in the topic of cuts. A job's input is the
 * log and these cuts.
 *
 * <h2>Cuts</h2>
 *
 * <p>For each batch, even an empty one, each worker appends an entry to each log of cuts in which
 * it has partitions. A log takes its appends in turn, each with an fsync, which is why there are
 * several. A batch may run while its entry is written ({@code EarlyCut}, {@code Rivals}), and only
 * its commit waits.
 *
 * <p>Cuts are final, so a job never goes back to a clock that its cuts have passed. A job whose
 * clock is over an hour ahead of the brokers' raises {@code message.timestamp.after.max.ms} of the
 * topic of cuts, and beyond that limit it waits.
 *
 * <p>Readers that hear of a new partition fetch nothing until their coordinator has added it. Once
 * one job reads it, the others wait until they have noticed it too, so that all put its records in
 * the same batches. In a backfill it holds no watermark back before the batch in which it joined
 * the live job.
 */
@NullMarked
package takt.kafka.source.cuts;

import org.jspecify.annotations.NullMarked;
