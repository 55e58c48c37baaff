package takt.kafka.source;

/**
 * Ties a place in a partition to a time. No record before the offset counts as later than that
 * time, and none from the offset on counts as earlier. Seals and timestamps together decide every
 * cut.
 */
record Seal(long offset, long timeMs) {}
