/** Writes a worker's part of a checkpoint. */
@NullMarked
package takt.engine.worker.checkpoint;

import org.jspecify.annotations.NullMarked;
