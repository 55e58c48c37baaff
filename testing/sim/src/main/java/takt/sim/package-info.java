/** Runs the simulator from the command line. */
@NullMarked
package takt.sim;

import org.jspecify.annotations.NullMarked;
