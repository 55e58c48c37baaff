package takt.engine.job;

/**
 * The point at which a job that started from an {@link Export} continues the exported job, its
 * ancestor.
 *
 * @param firstId the id of the line's first job, under which all of them fill an outside sink
 * @param checkpointBatch the ancestor's last batch, as the log counts them
 * @param firstBatch the batch after that, as users count them
 * @param originMs see {@link JobRecord#originMs}
 */
public record Descent(long firstId, long checkpointBatch, long firstBatch, long originMs) {}
