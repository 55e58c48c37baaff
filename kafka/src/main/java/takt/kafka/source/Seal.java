package takt.kafka.source;

/**
 * Ties a place in a partition to a time: no record before the offset counts as later than the time,
 * and none from the offset on as earlier. Seals and timestamps together decide every cut.
 */
record Seal(long offset, long timeMs) {}
