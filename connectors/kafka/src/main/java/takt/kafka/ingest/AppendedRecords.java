package takt.kafka.ingest;

/**
 * How many records a request has, and where they lie. Other producers' records may lie between
 * them.
 */
public record AppendedRecords(int records, int partition, long firstOffset, long lastOffset) {}
