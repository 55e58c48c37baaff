/**
 * Keyed updates that are a merge, and the splitting of their hot keys.
 *
 * <p>A sender that finds a key hot sets its records aside, and sends the key's owner only their sum
 * for each {@linkplain takt.runtime.scan.Ranges range} of origins. The owner merges the sums into
 * the state, and tells each range's helper the state before and after the range. In a second round
 * the helpers get the records, and compute what the owner would have. Senders need not agree: the
 * owner passes on what it gets of a key that is split.
 */
@NullMarked
package takt.runtime.scan;

import org.jspecify.annotations.NullMarked;
