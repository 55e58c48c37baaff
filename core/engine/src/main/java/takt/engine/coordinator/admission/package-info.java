/** Tries out and stores what users send: jobs, upgrades, exports and parameters. */
@NullMarked
package takt.engine.coordinator.admission;

import org.jspecify.annotations.NullMarked;
