/** Follows a job's commit log on the workers: fills its outside sink, and tells its source. */
@NullMarked
package takt.server.publish;

import org.jspecify.annotations.NullMarked;
