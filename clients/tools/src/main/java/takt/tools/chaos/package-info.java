/**
 * {@code takt chaos}: seeded faults on real processes under load, and a check of what a reader saw.
 */
@NullMarked
package takt.tools.chaos;

import org.jspecify.annotations.NullMarked;
