/** Takes input over HTTP, and holds producers back while a job's backlog is too long. */
@NullMarked
package takt.server.ingest;

import org.jspecify.annotations.NullMarked;
