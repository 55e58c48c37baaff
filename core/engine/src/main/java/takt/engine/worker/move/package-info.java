/** Copies key groups to their next lanes ahead of a move. */
@NullMarked
package takt.engine.worker.move;

import org.jspecify.annotations.NullMarked;
