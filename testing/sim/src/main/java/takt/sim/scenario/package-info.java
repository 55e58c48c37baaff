/** Turns a seed into a cluster, jobs and faults, and runs it. */
@NullMarked
package takt.sim.scenario;

import org.jspecify.annotations.NullMarked;
