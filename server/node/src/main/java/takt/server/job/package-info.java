/** Turns names, jars and addresses into running code. */
@NullMarked
package takt.server.job;

import org.jspecify.annotations.NullMarked;
