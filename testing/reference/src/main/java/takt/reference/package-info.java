/**
 * The fraud job and the refit as plain loops, to check the engine against. Nothing here shares code
 * with the engine or the jobs.
 */
@NullMarked
package takt.reference;

import org.jspecify.annotations.NullMarked;
