/** Packs records into shuffle buffers, and puts received ones in the order of their origins. */
@NullMarked
package takt.runtime.shuffle;

import org.jspecify.annotations.NullMarked;
