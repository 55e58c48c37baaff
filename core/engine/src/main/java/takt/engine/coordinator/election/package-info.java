/** Elects the leading coordinator. */
@NullMarked
package takt.engine.coordinator.election;

import org.jspecify.annotations.NullMarked;
