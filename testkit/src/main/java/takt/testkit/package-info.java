/** Runs a job in a unit test. Start at {@link takt.testkit.JobDriver}. */
@NullMarked
package takt.testkit;

import org.jspecify.annotations.NullMarked;
