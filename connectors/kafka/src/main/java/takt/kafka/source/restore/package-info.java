/**
 * What a restored job needs of its source: its position in a mirror, the original job's way of
 * reading, and the records that fence that job.
 */
@NullMarked
package takt.kafka.source.restore;

import org.jspecify.annotations.NullMarked;
