package takt.runtime.exec;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.Base64;
import org.jspecify.annotations.Nullable;
import takt.api.RejectedException;
import takt.api.connector.Decoder;
import takt.api.connector.Metadata;
import takt.api.migrations.Rule;

/** Digests and decodes input records, and passes them on. A {@link Template}. */
public final class DecodingLoop implements SourceLoop {
  private static final int BLOCK = 256;
  private static final int SAVED_BYTES = 4 << 10;

  private final Stage stage;
  private final Frame frame;
  private final Receiver next;
  private @Nullable Decoder<?> decoder;
  private int partition;

  /**
   * Whether a record's bytes are put back after each try. A decoder may work in place, as one that
   * decrypts does, and the same bytes may be decoded again: for a retry, or when the batch is.
   */
  private final boolean putsBack;

  private byte[] saved = {};

  /** Where the {@link #saved} bytes lay. */
  private int savedStart;

  private boolean isTombstone;

  DecodingLoop(Stage stage, Receiver next) {
    this.stage = stage;
    this.frame = stage.frame;
    this.next = next;
    putsBack = Rule.DECODERS_MAY_WRITE_TO_INPUT.holdsIn(stage.semantics());
  }

  @Override
  public void open(int partition, Decoder<?> decoder) {
    this.partition = partition;
    this.decoder = decoder;
  }

  @Override
  public void accept(long offset, byte[] bytes, int start, int length) {
    enter(offset, PartitionIntake.digest(partition, offset, bytes, start, length));
    decodeAndTake(offset, bytes, start, length, 0);
    count();
  }

  /** No decoder sees a tombstone, since many make a record of zero bytes. */
  @Override
  public void accept(long offset, Metadata metadata, byte[] bytes, int start, int length) {
    isTombstone =
        metadata.isTombstone() && Rule.TOMBSTONES_ARE_NOT_DECODED.holdsIn(stage.semantics());
    try {
      accept(offset, bytes, start, length);
    } finally {
      isTombstone = false;
    }
  }

  @Override
  public @Nullable Intake intake() {
    return decoder == null ? null : new PartitionIntake(partition, decoder);
  }

  @Override
  public void acceptDecoded(
      long offset, Object value, long digest, byte[] bytes, int start, int length) {
    enter(offset, digest);
    boolean decoded = false;
    try {
      stage.skips.checkInput(offset);
      decoded = true;
      next.accept(value);
    } catch (Throwable failure) {
      if (stage.retryOrReject(failure, 0, !decoded, asText(bytes, start, length))) {
        frame.path.clear();
        decodeAndTake(offset, bytes, start, length, 1);
      }
    }
    count();
  }

  private void enter(long offset, long digest) {
    stage.inputDigest += digest;
    frame.enter(partition, offset);
  }

  private void decodeAndTake(long offset, byte[] bytes, int start, int length, int tried) {
    save(bytes, start, length);
    takeSaved(offset, bytes, start, length, tried);
    putBack(bytes, start, length);
  }

  private void save(byte[] bytes, int start, int length) {
    if (putsBack) {
      saved = saved.length < length ? new byte[length] : saved;
      savedStart = start;
      System.arraycopy(bytes, start, saved, 0, length);
    }
  }

  private void takeSaved(long offset, byte[] bytes, int start, int length, int tried) {
    for (int retries = tried; !take(offset, bytes, start, length, retries); retries++) {
      frame.path.clear();
    }
  }

  private void count() {
    if (++stage.records % BLOCK == 0) {
      stage.drainFullTapes();
    }
  }

  private void putBack(byte[] bytes, int start, int length) {
    int from = start - savedStart;
    if (putsBack && !Arrays.equals(bytes, start, start + length, saved, from, from + length)) {
      System.arraycopy(saved, from, bytes, start, length);
    }
  }

  /** Returns false if the record is to be tried again. */
  private boolean take(long offset, byte[] bytes, int start, int length, int retries) {
    boolean decoded = false;
    try {
      stage.skips.checkInput(offset);
      if (isTombstone) {
        throw new RejectedException(
            "the record is a tombstone, which has no value; read those with Pipeline.messages");
      }
      Object record =
          UserCode.result(requireNonNull(decoder).decodeAt(offset, bytes, start, length));
      decoded = true;
      next.accept(record);
      return true;
    } catch (Throwable failure) {
      putBack(bytes, start, length);
      return !stage.retryOrReject(failure, retries, !decoded, asText(bytes, start, length));
    }
  }

  @Override
  public void acceptAll(long firstOffset, byte[] bytes, int start, int size, int count) {
    int most = Math.max(1, SAVED_BYTES / Math.max(1, size));
    for (int done = 0; done < count; done += most) {
      acceptSome(
          firstOffset + done, bytes, start + done * size, size, Math.min(most, count - done));
    }
  }

  /** Saves and puts back the bytes of all at once, and of one only if it fails. */
  private void acceptSome(long firstOffset, byte[] bytes, int start, int size, int count) {
    save(bytes, start, size * count);
    try {
      for (int i = 0; i < count; i++) {
        long offset = firstOffset + i;
        int at = start + i * size;
        enter(offset, PartitionIntake.digest(partition, offset, bytes, at, size));
        takeSaved(offset, bytes, at, size, 0);
        count();
      }
    } finally {
      putBack(bytes, start, size * count);
    }
  }

  private static String asText(byte[] bytes, int start, int length) {
    byte[] record = Arrays.copyOfRange(bytes, start, start + length);
    String text = new String(record, UTF_8);
    boolean intact = Arrays.equals(text.getBytes(UTF_8), record);
    return intact ? text : Base64.getEncoder().encodeToString(record);
  }
}
