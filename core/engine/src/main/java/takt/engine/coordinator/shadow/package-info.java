/**
 * Shadows and their promotion. A shadow is an ordinary job with its live job's origin, whose plan
 * never passes that job's last commit. A promotion is an upgrade of the live job whose checkpoint
 * names the stopped shadow's chunks. journal/decisions/shadows.md has the reasons.
 */
@NullMarked
package takt.engine.coordinator.shadow;

import org.jspecify.annotations.NullMarked;
