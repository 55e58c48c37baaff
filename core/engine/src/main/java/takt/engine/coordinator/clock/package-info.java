/** Holds the cluster's clock against those of its machines. */
@NullMarked
package takt.engine.coordinator.clock;

import org.jspecify.annotations.NullMarked;
