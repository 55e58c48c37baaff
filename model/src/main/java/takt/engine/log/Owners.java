package takt.engine.log;

/**
 * The worker that ran each key group. A block of output has the rows of one worker's groups, so
 * this is what it takes to make a single block again.
 *
 * @param seatOfHelper for each lane that helps with split keys, in their order
 */
public record Owners(int[] seatOfGroup, int[] seatOfHelper) {}
