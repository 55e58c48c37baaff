/** Simulated input logs, and the sources that read them. */
@NullMarked
package takt.sim.input;

import org.jspecify.annotations.NullMarked;
