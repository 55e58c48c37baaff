/**
 * Chooses which workers compute a job, and when key groups should move.
 *
 * <p>Most remedies cost work, so {@code Lag} says which of them a job can afford. A job that is
 * behind is spared more than those. No worker is left out for slowness if its load explains its
 * delays, and the delays of a backlog are forgotten when it ends. A frame that is merely late is
 * not asked for until it has been awaited for half of its batch's lag, or 1 s. An attempt that has
 * committed nothing takes returned workers in only after 1 s plus the time that its rebuild took,
 * since that discards the batches under way.
 */
@NullMarked
package takt.engine.coordinator.balance;

import org.jspecify.annotations.NullMarked;
