/** Supervises each job and its attempts, from the submit to the delete. */
@NullMarked
package takt.engine.coordinator.job;

import org.jspecify.annotations.NullMarked;
