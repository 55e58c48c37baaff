/** What a job is, as it is submitted, stored and loaded. */
@NullMarked
package takt.engine.job;

import org.jspecify.annotations.NullMarked;
