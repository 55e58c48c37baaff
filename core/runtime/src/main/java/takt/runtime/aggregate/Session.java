package takt.runtime.aggregate;

/** One of a key's open sessions. */
record Session(long startMs, long endMs, Object value) {}
