/** Running aggregates and windows: what merges records before a shuffle, and what follows it. */
@NullMarked
package takt.runtime.aggregate;

import org.jspecify.annotations.NullMarked;
