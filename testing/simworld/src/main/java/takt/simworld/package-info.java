/**
 * A {@link takt.base.World} for many nodes on one thread, in simulated time. All that happens in it
 * follows from a seed.
 */
@NullMarked
package takt.simworld;

import org.jspecify.annotations.NullMarked;
