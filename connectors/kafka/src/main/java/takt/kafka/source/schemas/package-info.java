/**
 * Turns a topic's bytes into a job's records, and stores a schema registry's answers so that every
 * replay reads them alike.
 */
@NullMarked
package takt.kafka.source.schemas;

import org.jspecify.annotations.NullMarked;
