/** The jobs that the simulator runs, each with a plain loop that gives its right output. */
@NullMarked
package takt.sim.workload;

import org.jspecify.annotations.NullMarked;
