package takt.runtime.aggregate;

import takt.runtime.codec.Words;

/** Encodes a record's key. */
public interface KeyWriter {
  void write(Object record, Words out);
}
