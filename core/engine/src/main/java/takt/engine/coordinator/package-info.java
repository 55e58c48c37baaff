/**
 * A coordinator process and its term as the leader. The subpackages hold its tasks: election,
 * membership, admission, jobs, recovery and balance.
 */
@NullMarked
package takt.engine.coordinator;

import org.jspecify.annotations.NullMarked;
