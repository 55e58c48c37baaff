/** Charges for a job's records and bytes, where one simulated record stands for many. */
@NullMarked
package takt.sim.cost;

import org.jspecify.annotations.NullMarked;
