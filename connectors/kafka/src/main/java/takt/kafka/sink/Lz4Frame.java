package takt.kafka.sink;

import java.io.OutputStream;
import java.nio.ByteBuffer;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Factory;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;

/**
 * Writes a frame as Kafka's own lz4 stream does, but with buffers that its thread keeps. Kafka's
 * takes 128 KiB of new ones for each record batch, however small (journal/decisions/json-path.md).
 * A thread has one open at a time.
 */
final class Lz4Frame extends OutputStream {
  private static final int BLOCK_BYTES = 64 << 10;

  /** The magic number, flags for independent blocks of that size, and the flags' checksum. */
  private static final byte[] HEADER = {0x04, 0x22, 0x4D, 0x18, 0x60, 0x40, (byte) 0x82};

  private static final int UNCOMPRESSED = 1 << 31;
  private static final LZ4Compressor COMPRESSOR = LZ4Factory.fastestInstance().fastCompressor();
  private static final ThreadLocal<Kept> KEPT = ThreadLocal.withInitial(Kept::new);

  /** No record is shorter. */
  private static final int LEAST_RECORD_BYTES = 7;

  /** {@link AlikeRecords} may make a block so much larger than lz4 does. */
  private static final double MOST_GROWTH = 1.2;

  private static final class Kept {
    final byte[] block = new byte[BLOCK_BYTES + AlikeRecords.SLACK_BYTES];
    final byte[] compressed =
        new byte[COMPRESSOR.maxCompressedLength(BLOCK_BYTES) + AlikeRecords.SLACK_BYTES];
    final int[] starts = new int[2 * BLOCK_BYTES / LEAST_RECORD_BYTES];
    final AlikeRecords alike = new AlikeRecords();
  }

  private final ByteBufferOutputStream out;
  private final Kept kept = KEPT.get();
  private int used;

  /** How many records are known to begin in the block, or after it. */
  private int records;

  /** What a block of {@link AlikeRecords} may take. Negative until lz4 has made one to compare. */
  private int mostAlikeBytes = -1;

  Lz4Frame(ByteBufferOutputStream out) {
    this.out = out;
    out.write(HEADER, 0, HEADER.length);
  }

  /**
   * Hears where a record begins, for {@link AlikeRecords}.
   *
   * @param aheadBytes how far that lies beyond all that has been written, and 64 KiB at most
   */
  void expectRecord(int aheadBytes) {
    kept.starts[records++] = used + aheadBytes;
  }

  @Override
  public void write(int next) {
    write(new byte[] {(byte) next}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int start, int length) {
    for (int done = 0; done < length; ) {
      int part = Math.min(length - done, BLOCK_BYTES - used);
      System.arraycopy(bytes, start + done, kept.block, used, part);
      used += part;
      done += part;
      if (used == BLOCK_BYTES) {
        writeBlock();
      }
    }
  }

  @Override
  public void close() {
    if (used > 0) {
      writeBlock();
    }
    writeLength(0);
  }

  private void writeBlock() {
    int inBlock = records;
    while (inBlock > 0 && kept.starts[inBlock - 1] >= used) {
      inBlock--;
    }
    int length = compress(inBlock);
    boolean gains = length < used;
    writeLength(gains ? length : used | UNCOMPRESSED);
    out.write(gains ? kept.compressed : kept.block, 0, gains ? length : used);
    records -= inBlock;
    for (int record = 0; record < records; record++) {
      kept.starts[record] = kept.starts[inBlock + record] - used;
    }
    used = 0;
  }

  /** Once the records have proved unlike, lz4 makes the rest of the frame. */
  private int compress(int count) {
    if (mostAlikeBytes > 0 && used == BLOCK_BYTES) {
      int length = kept.alike.compress(kept.block, used, kept.starts, count, kept.compressed);
      if (length <= mostAlikeBytes) {
        return length;
      }
      mostAlikeBytes = 0;
    }
    int length = COMPRESSOR.compress(kept.block, 0, used, kept.compressed, 0);
    mostAlikeBytes = mostAlikeBytes < 0 ? (int) (length * MOST_GROWTH) : mostAlikeBytes;
    return length;
  }

  private void writeLength(int length) {
    out.write(ByteBuffer.allocate(Integer.BYTES).putInt(Integer.reverseBytes(length)).flip());
  }
}
