/** Starts and stops a cluster of processes on this machine. */
@NullMarked
package takt.commands.cluster;

import org.jspecify.annotations.NullMarked;
