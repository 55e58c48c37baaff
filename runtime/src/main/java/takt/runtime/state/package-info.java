/** What a lane remembers between batches, with its undo log and checkpoints. */
@NullMarked
package takt.runtime.state;

import org.jspecify.annotations.NullMarked;
