/** Runs one attempt's batches on a worker. */
@NullMarked
package takt.engine.worker.batch;

import org.jspecify.annotations.NullMarked;
