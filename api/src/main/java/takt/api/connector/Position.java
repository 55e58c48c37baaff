package takt.api.connector;

/**
 * A place in a partition. Positions are stored as lineage.
 *
 * @param offset the first offset not yet read
 * @param mark whatever else the source needs to go on from here, such as a byte position
 */
public record Position(int partition, long offset, long mark) {}
