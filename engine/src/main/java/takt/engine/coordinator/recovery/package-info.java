/** Prepares a new attempt: what to rebuild, from which checkpoint, and where. */
@NullMarked
package takt.engine.coordinator.recovery;

import org.jspecify.annotations.NullMarked;
