package takt.runtime;

/**
 * The record that a lane is busy with.
 *
 * @param serial differs from one record of a stage to the next
 * @param what names the stage and the record, for people
 */
public record Activity(long serial, String what) {}
