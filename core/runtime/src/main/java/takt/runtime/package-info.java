/**
 * Runs a user's job on one thread, stage by stage. It knows nothing of networks, disks or clocks.
 *
 * <p>A method whose name starts with {@code tight} is a short loop over many records, which the
 * launcher tells the compiler not to inline. Code for each record also avoids writing to a place
 * that it has only just read the address of: on many cloud machines all later reads wait for that.
 */
@NullMarked
package takt.runtime;

import org.jspecify.annotations.NullMarked;
