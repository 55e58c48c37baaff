package takt.engine.log;

/**
 * The worker that ran each key group. A block of output has the rows of one worker's groups, so
 * this is what it takes to make a single block again.
 */
public record Owners(int[] seatOfGroup) {}
