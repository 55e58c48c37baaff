/** The memory and the files that a worker's lanes have for their state. */
@NullMarked
package takt.runtime.disk;

import org.jspecify.annotations.NullMarked;
