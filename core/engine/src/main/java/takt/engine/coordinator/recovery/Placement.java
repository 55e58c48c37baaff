package takt.engine.coordinator.recovery;

import java.util.List;
import java.util.function.IntFunction;
import takt.engine.protocol.AttemptLayout;
import takt.engine.protocol.AttemptStart;
import takt.engine.protocol.Members;

/**
 * Who does what in a new attempt.
 *
 * @param members also of a layout without pairs
 * @param keptRuns by seat, the ids of the runs that each member sends again
 */
record Placement(
    AttemptLayout layout,
    Members members,
    List<AttemptStart.Move> moves,
    IntFunction<long[]> keptRuns) {}
