package takt.runtime.exec;

import takt.api.connector.Decoder;
import takt.api.connector.RecordSink;

/** Takes the records of one partition after another into stage 0. */
public interface SourceLoop extends RecordSink {
  /** The records that follow are of this partition. */
  void open(int partition, Decoder<?> decoder);
}
