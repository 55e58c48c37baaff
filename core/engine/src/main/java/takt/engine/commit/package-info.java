/**
 * The committer: the task, on one worker, that writes a job's commit log and orders its
 * checkpoints.
 */
@NullMarked
package takt.engine.commit;

import org.jspecify.annotations.NullMarked;
