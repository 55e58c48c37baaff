/** Kafka topics as a job's output, written in transactions. */
@NullMarked
package takt.kafka.sink;

import org.jspecify.annotations.NullMarked;
