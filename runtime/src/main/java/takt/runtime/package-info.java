/**
 * Runs a user's job on one thread, stage by stage. It knows nothing of networks, disks or clocks.
 */
@NullMarked
package takt.runtime;

import org.jspecify.annotations.NullMarked;
