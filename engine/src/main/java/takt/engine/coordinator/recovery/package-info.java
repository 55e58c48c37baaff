/** The one procedure that starts an attempt: what to rebuild, from which checkpoint, and where. */
@NullMarked
package takt.engine.coordinator.recovery;

import org.jspecify.annotations.NullMarked;
