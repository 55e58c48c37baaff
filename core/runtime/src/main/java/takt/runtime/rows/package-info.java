/** Writes output rows as columns, and digests them. */
@NullMarked
package takt.runtime.rows;

import org.jspecify.annotations.NullMarked;
