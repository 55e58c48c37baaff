package takt.api.connector;

import java.io.IOException;

/** Turns a record's bytes into a value. */
@FunctionalInterface
public interface Decoder<T> {
  /**
   * A {@link takt.api.RejectedException} sends the record to {@code rejects}, with its message as
   * the reason. So does a format error: an exception about values, a parser's, or a plain {@link
   * java.io.EOFException}. Any other throw holds the batch, unless the job has {@linkplain
   * takt.api.Pipeline#rejectOn declared} it. A record may be decoded again after a throw, so its
   * value must not depend on the calls before.
   *
   * @throws IOException if something outside cannot be used, such as a schema registry
   */
  T decode(byte[] bytes, int start, int length) throws IOException;

  /** What a job calls. A decoder overrides it if it needs the record's offset in its partition. */
  default T decodeAt(long offset, byte[] bytes, int start, int length) throws IOException {
    return decode(bytes, start, length);
  }
}
