/** What a worker has of a job through all its attempts: code, lanes and state. */
@NullMarked
package takt.engine.worker.host;

import org.jspecify.annotations.NullMarked;
