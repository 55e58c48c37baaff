package takt.runtime.exec;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.List;
import takt.api.Message;
import takt.api.MessageKey;
import takt.api.RejectedException;
import takt.api.connector.Decoder;
import takt.api.connector.Metadata;
import takt.api.migrations.Rule;
import takt.runtime.codec.Hashes;

/**
 * Stands before the loop of a source whose job reads messages, or deletes by its tombstones. It
 * adds to the input's digest just what the job can see of the metadata.
 */
public final class MetadataLoop implements SourceLoop {
  private final Stage stage;
  private final SourceLoop values;
  private final boolean asMessages;
  private int partition;
  private Metadata current = Metadata.NONE;

  /**
   * @param asMessages if not, records pass as they are, and a tombstone as its {@link MessageKey}
   */
  public MetadataLoop(Stage stage, SourceLoop values, boolean asMessages) {
    this.stage = stage;
    this.values = values;
    this.asMessages = asMessages;
  }

  /** Passes tombstones' keys to the tables, and records on. */
  public static Receiver divertingTombstones(Stage stage, List<Receiver> tables, Receiver next) {
    return record -> {
      if (record instanceof MessageKey) {
        remove(stage, tables, record);
      } else {
        next.accept(record);
      }
    };
  }

  /** If some tables cannot take the key, there is one reject, and the others lose their rows. */
  private static void remove(Stage stage, List<Receiver> tables, Object key) {
    try {
      tables.forEach(table -> table.accept(key));
    } catch (RejectedException misfit) {
      if (!Rule.TOMBSTONES_ARE_NOT_DECODED.holdsIn(stage.semantics())) {
        throw misfit;
      }
      // This takes back the removals so far.
      boolean unused = stage.retryOrReject(misfit, Integer.MAX_VALUE, false, "");
      for (Receiver table : tables) {
        try {
          table.accept(key);
        } catch (RejectedException expected) {
          // The tombstone has its reject.
        }
      }
    }
  }

  @Override
  public boolean wantsMetadata() {
    return true;
  }

  @Override
  public void open(int partition, Decoder<?> decoder) {
    this.partition = partition;
    values.open(partition, new WithMetadata(decoder));
  }

  @Override
  public void accept(long offset, byte[] bytes, int start, int length) {
    accept(offset, Metadata.NONE, bytes, start, length);
  }

  @Override
  public void accept(long offset, Metadata metadata, byte[] bytes, int start, int length) {
    current = metadata;
    stage.topicKey = asMessages ? null : metadata.key();
    if (asMessages || metadata.isTombstone() || metadata.key() != null) {
      stage.inputDigest += digest(offset);
    }
    values.accept(offset, bytes, start, length);
  }

  private long digest(long offset) {
    MessageKey key = current.key();
    long kind = (current.isTombstone() ? 1L : 0) + (key == null ? 2 : 0);
    long hash = hash(Hashes.step(Hashes.step(0, partition) + offset, kind), key == null ? "" : key);
    return asMessages ? hash(Hashes.step(hash, current.timestampMs()), current.headers()) : hash;
  }

  private static long hash(long seed, Object spelled) {
    byte[] text = spelled.toString().getBytes(UTF_8);
    return Hashes.of(seed, text, 0, text.length);
  }

  private final class WithMetadata implements Decoder<Object> {
    private final Decoder<?> decoder;

    WithMetadata(Decoder<?> decoder) {
      this.decoder = decoder;
    }

    @Override
    public Object decode(byte[] bytes, int start, int length) throws IOException {
      return decodeAt(stage.frame.offset(), bytes, start, length);
    }

    @Override
    public Object decodeAt(long offset, byte[] bytes, int start, int length) throws IOException {
      MessageKey key = current.key();
      Object value =
          current.isTombstone()
              ? null
              : UserCode.result(decoder.decodeAt(offset, bytes, start, length));
      if (asMessages) {
        return new Message<>(key, value, current.headers(), current.timestampMs());
      } else if (value != null) {
        return value;
      } else if (key == null) {
        throw new RejectedException("the record has neither a value nor a key");
      }
      return key;
    }
  }
}
