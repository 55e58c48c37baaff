/** Makes a job's past batches again, in one process, and confirms their digests. */
@NullMarked
package takt.server.replay;

import org.jspecify.annotations.NullMarked;
