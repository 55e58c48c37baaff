/** Lists and maps of a key. Small elements lie together, and a change writes only a few of them. */
@NullMarked
package takt.runtime.collect;

import org.jspecify.annotations.NullMarked;
