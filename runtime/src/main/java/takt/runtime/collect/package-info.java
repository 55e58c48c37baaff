/** Lists and maps of a key, whose elements are entries of their own. */
@NullMarked
package takt.runtime.collect;

import org.jspecify.annotations.NullMarked;
