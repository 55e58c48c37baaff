/**
 * Publishing to a {@link takt.api.connector.LogSink}.
 *
 * <p>Each row has a log and an index in it that follow from the committed rows alone, whatever
 * blocks they are in. A log takes only its next index. So any worker may publish any log at any
 * time, and all that publishers tell each other or store stays true for ever.
 */
@NullMarked
package takt.engine.publish;

import org.jspecify.annotations.NullMarked;
