/** Election, membership, placement, group plans and recovery. */
@NullMarked
package takt.engine.coordinator;

import org.jspecify.annotations.NullMarked;
