package takt.api.connector;

import java.io.IOException;

/** Turns a record's bytes into a value. */
@FunctionalInterface
public interface Decoder<T> {
  /** Throwing sends the record to {@code rejects}, with the exception's message as the reason. */
  T decode(byte[] bytes, int start, int length) throws IOException;
}
