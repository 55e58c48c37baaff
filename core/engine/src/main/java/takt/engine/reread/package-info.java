/**
 * Reads past cuts of a source again, for a rebuild or a recomputation, in spite of its timeouts.
 */
@NullMarked
package takt.engine.reread;

import org.jspecify.annotations.NullMarked;
