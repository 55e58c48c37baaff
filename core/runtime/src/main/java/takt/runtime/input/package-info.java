/** A job's sources, and how several of them appear to the engine as one. */
@NullMarked
package takt.runtime.input;

import org.jspecify.annotations.NullMarked;
