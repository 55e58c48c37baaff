/**
 * The metastore's entries and their paths, and reads and writes that retry until they know the
 * answer.
 */
@NullMarked
package takt.engine.meta;

import org.jspecify.annotations.NullMarked;
