/**
 * Kafka topics as a job's output. Each write is a conditional append, by an idempotent producer's
 * sequence.
 */
@NullMarked
package takt.kafka.sink;

import org.jspecify.annotations.NullMarked;
