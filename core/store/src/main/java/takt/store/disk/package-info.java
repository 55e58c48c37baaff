/** One worker's copies, in segment files. */
@NullMarked
package takt.store.disk;

import org.jspecify.annotations.NullMarked;
