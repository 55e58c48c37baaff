/** Takt's own coordinators and workers, on simulated machines. */
@NullMarked
package takt.sim.cluster;

import org.jspecify.annotations.NullMarked;
