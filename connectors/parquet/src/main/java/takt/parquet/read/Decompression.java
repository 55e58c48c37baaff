package takt.parquet.read;

import static takt.parquet.read.BadFileException.damagedUnless;

import io.airlift.compress.Decompressor;
import io.airlift.compress.lz4.Lz4Decompressor;
import io.airlift.compress.snappy.SnappyDecompressor;
import io.airlift.compress.zstd.ZstdDecompressor;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.zip.GZIPInputStream;
import org.apache.parquet.format.CompressionCodec;

/** Unpacks pages. For one thread. */
final class Decompression {
  private final Decompressor snappy = new SnappyDecompressor();
  private final Decompressor lz4 = new Lz4Decompressor();
  private final Decompressor zstd = new ZstdDecompressor();

  static void require(CompressionCodec codec) {
    switch (codec) {
      case UNCOMPRESSED, SNAPPY, GZIP, ZSTD, LZ4_RAW -> {}
      default ->
          throw new BadFileException(
              "is compressed with %s; Takt reads SNAPPY, ZSTD, GZIP and LZ4_RAW".formatted(codec));
    }
  }

  /** Unpacks all bytes from an index on, which must give this many. */
  byte[] unpack(CompressionCodec codec, byte[] page, int start, int size) throws IOException {
    int length = page.length - start;
    if (codec == CompressionCodec.UNCOMPRESSED || length == 0) {
      damagedUnless(length == size, "a page has another size than it says");
      return start == 0 ? page : Arrays.copyOfRange(page, start, page.length);
    }
    byte[] plain = new byte[size];
    int found;
    if (codec == CompressionCodec.GZIP) {
      try (InputStream in = new GZIPInputStream(new ByteArrayInputStream(page, start, length))) {
        found = in.readNBytes(plain, 0, size) + (in.read() < 0 ? 0 : 1);
      }
    } else {
      Decompressor chosen =
          codec == CompressionCodec.SNAPPY ? snappy : codec == CompressionCodec.ZSTD ? zstd : lz4;
      found = chosen.decompress(page, start, length, plain, 0, size);
    }
    damagedUnless(found == size, "a page has another size than it says");
    return plain;
  }
}
