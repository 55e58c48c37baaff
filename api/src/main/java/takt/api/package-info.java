/** What a job is written with. Start at {@link takt.api.Job}. */
@NullMarked
package takt.api;

import org.jspecify.annotations.NullMarked;
