package takt.engine.job;

import java.util.List;

/**
 * An upgrade whose state came from a shadow. No run of the job's earlier batches gives that state,
 * so nothing is replayed across it.
 *
 * @param afterBatch the last batch of the earlier code, and that of the checkpoint with the
 *     shadow's state. That checkpoint's chunks stay the shadow's blocks.
 * @param revision the job's, from the next batch on
 * @param shadowRevision what the same code was numbered in the shadow
 * @param addedStates those that the earlier code lacked
 * @param endedStates those that only the earlier code had
 */
public record Promotion(
    long afterBatch,
    int revision,
    long shadowId,
    String shadowName,
    int shadowRevision,
    List<String> addedStates,
    List<String> endedStates) {}
