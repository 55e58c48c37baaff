/** A job's commit log as it is stored, and the way to read it. */
@NullMarked
package takt.engine.log;

import org.jspecify.annotations.NullMarked;
