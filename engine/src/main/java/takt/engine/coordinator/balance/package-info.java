/** Chooses which workers compute a job, and when key groups should move. */
@NullMarked
package takt.engine.coordinator.balance;

import org.jspecify.annotations.NullMarked;
