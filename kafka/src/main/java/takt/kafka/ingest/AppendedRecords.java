package takt.kafka.ingest;

/** Where a request's records lie. Other producers' records may lie between them. */
public record AppendedRecords(int partition, long firstOffset, long lastOffset) {}
