/**
 * What a lane remembers between batches, with its undo log and checkpoints.
 *
 * <p>State that does not fit goes to disk. Between stages and blocks of keys, a lane that is over
 * its share <em>evicts</em> the least recently written third of its largest key group. Entries that
 * an undo may need stay, or else the undo log goes to disk too. A key's entries in all stores form
 * a <em>bundle</em> with a checksum, and up to 256 KB of bundles form a <em>run</em>, which is
 * appended to the lane's file. An index in memory has one word for each bundle. The files are never
 * synced, and a restart deletes them, since a checkpoint and a replay make them again.
 *
 * <p>A stage <em>recalls</em> the missing keys of a block with reads that run side by side. A run
 * knows when its first timer or window is due. Once half of the files' bytes are dead, the runs of
 * the emptiest file are recalled, and the file goes. A checkpoint reads only the runs that have
 * changed.
 *
 * <p>A new owner <em>borrows</em> a key group that was on disk: it loads only the directories,
 * reads keys from the checkpoint's holders as it needs them, and copies the rest meanwhile. It
 * loads everything instead if the directories would take over half of the memory for state.
 */
@NullMarked
package takt.runtime.state;

import org.jspecify.annotations.NullMarked;
