/**
 * Runs one attempt's batches on a worker. Begin with {@code Attempt} and {@code BatchSchedule}.
 * docs/walk.md follows a batch through these classes, without pairs and with them.
 */
@NullMarked
package takt.engine.worker.batch;

import org.jspecify.annotations.NullMarked;
