/** Finds the committed rows of single input records, and moves no other rows. */
@NullMarked
package takt.engine.pick;

import org.jspecify.annotations.NullMarked;
