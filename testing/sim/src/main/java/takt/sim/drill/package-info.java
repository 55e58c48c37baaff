/** Measures the fraud job on machines whose work has a cost, through overload and faults. */
@NullMarked
package takt.sim.drill;

import org.jspecify.annotations.NullMarked;
