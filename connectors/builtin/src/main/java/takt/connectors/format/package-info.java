/**
 * Decoders from bytes to the record class of a job. {@link takt.connectors.format.Format} is the
 * way in.
 */
@NullMarked
package takt.connectors.format;

import org.jspecify.annotations.NullMarked;
