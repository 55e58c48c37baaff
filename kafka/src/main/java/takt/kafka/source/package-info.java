/** A Kafka topic as a job's input, cut into batches by its timestamps. */
@NullMarked
package takt.kafka.source;

import org.jspecify.annotations.NullMarked;
