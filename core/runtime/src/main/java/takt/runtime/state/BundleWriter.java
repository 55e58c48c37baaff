package takt.runtime.state;

import org.jspecify.annotations.Nullable;
import takt.runtime.codec.ByteWriter;
import takt.runtime.codec.TrimmedWords;
import takt.runtime.codec.Words;

/** Writes what {@link BundleReader} reads, but for the checksums. */
final class BundleWriter {
  final ByteWriter out = new ByteWriter();
  private int start;
  private int tag;

  void begin(int itsTag) {
    start = out.size();
    tag = itsTag;
  }

  /** A bundle's entries come in the order of their stores. */
  void add(int store, long stamp, Words key, @Nullable Words value) {
    if (out.size() == start) {
      out.putLow(0, BundleReader.TAG_AT);
      out.putLow(tag, Integer.BYTES);
    }
    out.putUnsigned(store + 1L);
    out.putUnsigned(stamp);
    TrimmedWords.write(key, out);
    if (value != null) {
      TrimmedWords.write(value, out);
    }
  }

  /** Returns its size, which is 0 if it has no entry. */
  int end() {
    if (out.size() > start) {
      out.putLow(0, -out.size() & (Long.BYTES - 1));
      out.setInt(start + BundleReader.SIZE_AT, out.size() - start);
    }
    return out.size() - start;
  }
}
