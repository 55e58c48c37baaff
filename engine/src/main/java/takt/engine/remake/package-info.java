/**
 * Makes lost output and checkpoints again, by a replay that is spread over all workers and commits
 * nothing. One worker leads it ({@link takt.engine.remake.Remake}), and each runs a {@link
 * takt.engine.remake.RemakePart} on one thread, beside its live jobs.
 */
@NullMarked
package takt.engine.remake;

import org.jspecify.annotations.NullMarked;
