package takt.runtime.exec;

import takt.api.connector.Decoder;
import takt.api.connector.RecordSink;
import takt.runtime.codec.Hashes;

/** How one partition's records are decoded and digested. */
record PartitionIntake(int partition, Decoder<?> decoder) implements RecordSink.Intake {
  static long digest(int partition, long offset, byte[] bytes, int start, int length) {
    return Hashes.of(Hashes.step(0, partition) + offset, bytes, start, length);
  }

  @Override
  public long digest(long offset, byte[] bytes, int start, int length) {
    return digest(partition, offset, bytes, start, length);
  }
}
