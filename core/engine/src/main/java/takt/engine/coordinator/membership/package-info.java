/** Keeps the roster: which workers are up, and whether their disks have room. */
@NullMarked
package takt.engine.coordinator.membership;

import org.jspecify.annotations.NullMarked;
