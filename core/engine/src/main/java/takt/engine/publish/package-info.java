/**
 * Publishing to a {@link takt.api.connector.LogSink}.
 *
 * <p>Each row's log, and its index in that log, follow from the committed rows alone, whatever
 * blocks they are in. A log accepts an entry only at its next index. So any worker may publish any
 * log at any time without a fence, and whatever progress publishers report or store stays true.
 *
 * <p>{@code Gatherer}s split the blocks by log, so that each publisher gets only its own rows.
 */
@NullMarked
package takt.engine.publish;

import org.jspecify.annotations.NullMarked;
