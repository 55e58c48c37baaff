/**
 * Keyed updates that are a merge, and the splitting of their hot keys.
 *
 * <p>A sender that finds a key hot sets its records aside, and sends the key's owner only their sum
 * for each {@linkplain takt.runtime.scan.Ranges range} of origins. The owner merges the sums into
 * the state, and tells each range's helper the state before and after the range. The helpers are
 * its {@linkplain takt.runtime.Teams neighbours}, and have the records from the senders. In a
 * second round they compute what the owner would have. Senders need not agree: the owner passes on
 * what it gets of a key that is split.
 *
 * <p>A helper's work counts as the owner's. If only the last stage has scans, no state needs that
 * work, so a replay {@linkplain takt.runtime.Splitting#summing merges the sums} and leaves it out.
 * Otherwise the loss of any worker also rebuilds the owner's worker, until a checkpoint has counted
 * after the last split. Each manifest names the keys that its batch split, so that lost output can
 * be made again block by block. The owner still merges one sum for each sender and range.
 */
@NullMarked
package takt.runtime.scan;

import org.jspecify.annotations.NullMarked;
