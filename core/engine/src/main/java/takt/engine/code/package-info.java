/** Loads a job's code in a node, and watches that it returns. */
@NullMarked
package takt.engine.code;

import org.jspecify.annotations.NullMarked;
