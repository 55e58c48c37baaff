/** The loops that run a job's functions on one lane. */
@NullMarked
package takt.runtime.exec;

import org.jspecify.annotations.NullMarked;
