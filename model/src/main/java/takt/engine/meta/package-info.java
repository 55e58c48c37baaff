/** The metastore's layout, and patient reads and writes of it. */
@NullMarked
package takt.engine.meta;

import org.jspecify.annotations.NullMarked;
