/** Holds a run to Takt's promises, from outside the engine. */
@NullMarked
package takt.sim.check;

import org.jspecify.annotations.NullMarked;
