package takt.engine.coordinator;

import java.util.List;
import takt.engine.job.JobRecord;
import takt.engine.log.Checkpoint;
import takt.engine.log.Head;
import takt.store.Floors;

/**
 * What an attempt starts from: the record with its fence, and the head as earlier attempts left it.
 *
 * @param base the state that lost key groups are rebuilt from
 */
record Footing(
    JobRecord job,
    int recordVersion,
    Head head,
    int headVersion,
    List<Floors.Spent> spent,
    Checkpoint base,
    Fallback fallback) {}
