package takt.parquet.write;

import io.airlift.compress.Compressor;
import io.airlift.compress.snappy.SnappyCompressor;
import io.airlift.compress.zstd.ZstdCompressor;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.compression.CompressionCodecFactory.BytesInputCompressor;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;

/** Takes the place of the library's codecs, which are Hadoop's. For one thread. */
final class PageCompressor implements BytesInputCompressor {
  private final CompressionCodecName codec;
  private final Compressor compressor;

  PageCompressor(String name) {
    codec = CompressionCodecName.fromConf(name.equals("none") ? null : name);
    compressor = codec == CompressionCodecName.ZSTD ? new ZstdCompressor() : new SnappyCompressor();
  }

  @Override
  public BytesInput compress(BytesInput page) throws IOException {
    if (codec == CompressionCodecName.UNCOMPRESSED) {
      return page;
    }
    ByteArrayOutputStream all = new ByteArrayOutputStream((int) page.size());
    page.writeAllTo(all);
    byte[] packed = new byte[compressor.maxCompressedLength(all.size())];
    int length = compressor.compress(all.toByteArray(), 0, all.size(), packed, 0, packed.length);
    return BytesInput.from(packed, 0, length);
  }

  @Override
  public CompressionCodecName getCodecName() {
    return codec;
  }

  @Override
  public void release() {}
}
