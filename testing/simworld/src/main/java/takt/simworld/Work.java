package takt.simworld;

/** What a core's time goes to. */
public enum Work {
  /** Sending and receiving messages, whatever their size. */
  PACKETS,
  /** The bytes in those messages. */
  BYTES,
  /** Writing, syncing and reading files. */
  DISK,
  /** Fetching and decoding the input. */
  INPUT,
  /** The job's stages in live batches. */
  STAGES,
  /** The same in a replay, and sorting kept shuffle buffers for one. */
  REPLAY,
  /** Saving state into chunks. */
  SAVING,
  /** Loading state from chunks. */
  LOADING,
  /** Decoding rows to find their partitions in a sink. */
  SIFTING,
  /** Encoding rows for a sink, and appending them. */
  PUBLISHING,
  /** Waking threads, and what is spent with no kind named. */
  OTHER
}
