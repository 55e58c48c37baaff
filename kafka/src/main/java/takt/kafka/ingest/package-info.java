/** Appends the records of requests to a job's topic, and those of a repeated request only once. */
@NullMarked
package takt.kafka.ingest;

import org.jspecify.annotations.NullMarked;
