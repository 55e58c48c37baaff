package takt.kafka.ingest;

import java.io.IOException;
import java.util.BitSet;
import java.util.List;

/**
 * Records of one or more requests, which are appended as one Kafka record batch. Its producer id
 * and sequence make it unlike any other batch, so a broker refuses a repeat, and a search can find
 * it in the log.
 *
 * @param records how many it has
 * @param floor it lies at this offset or later, if it is stored
 * @param omitted the parts of its {@link Claim} that it leaves out
 */
record Piece(
    int partition, int records, long producerId, int sequence, long floor, BitSet omitted) {
  /** Omits nothing. It is never changed. */
  static final BitSet WHOLE = new BitSet(0);

  /** The most that Kafka adds to each record of a batch. */
  static final int RECORD_OVERHEAD_BYTES = 20;

  /** A partition takes only the first of all pieces that have the same slot. */
  record Slot(long producerId, int sequence) {}

  /** Where a piece lies. It may lack the last records that were sent, if they did not all fit. */
  record Stored(long offset, int records, BitSet omitted) {
    Stored(long offset, int records) {
      this(offset, records, WHOLE);
    }
  }

  Piece(int partition, int records, long producerId, int sequence, long floor) {
    this(partition, records, producerId, sequence, floor, WHOLE);
  }

  Slot slot() {
    return new Slot(producerId, sequence);
  }

  /** Its first so many records. Only one of the two can be stored, as they have the same slot. */
  Piece first(int count) {
    return without(omitted, count);
  }

  /** The piece for the same slot that has so many records, since it leaves out some parts. */
  Piece without(BitSet parts, int count) {
    return new Piece(partition, count, producerId, sequence, floor, parts);
  }

  Piece notBefore(long offset) {
    return new Piece(partition, records, producerId, sequence, Math.max(floor, offset), omitted);
  }

  /** How many records from the start make one piece. */
  static int fitting(List<byte[]> records, int maxBytes) {
    long sizeBytes = records.get(0).length;
    int count = 1;
    for (; count < records.size(); count++) {
      sizeBytes += records.get(count).length + RECORD_OVERHEAD_BYTES;
      if (sizeBytes > maxBytes) {
        break;
      }
    }
    return count;
  }

  IOException outOfSequence() {
    return new IOException(
        "partition %d refuses the records as out of sequence; if that lasts, it has lost earlier ones"
            .formatted(partition));
  }
}
