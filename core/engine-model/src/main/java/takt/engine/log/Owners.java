package takt.engine.log;

/**
 * Which worker ran each key group. A block of output has the rows of one worker's key groups, so
 * this is needed to make a single block again.
 *
 * @param seatOfHelper for each lane that helps with split keys, in their order
 */
public record Owners(int[] seatOfGroup, int[] seatOfHelper) {}
