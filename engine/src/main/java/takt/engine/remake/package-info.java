/** Runs committed batches again in one process: to make lost output again, and for replays. */
@NullMarked
package takt.engine.remake;

import org.jspecify.annotations.NullMarked;
