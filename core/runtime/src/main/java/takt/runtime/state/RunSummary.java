package takt.runtime.state;

import takt.runtime.codec.ByteReader;
import takt.runtime.codec.ByteWriter;
import takt.runtime.codec.Words;

/**
 * All that a lane must know of a run to use it. {@link Run} explains the first three.
 *
 * @param bundles for each in turn, its tag, whether it is complete, and its size
 */
record RunSummary(long salt, long staleBatch, Run.Part[] parts, Words bundles) {
  private static final int MOST_BUNDLE_WORDS = 1 << 27;

  static long bundle(int tag, boolean isComplete, int sizeBytes) {
    return (2L * tag + (isComplete ? 1 : 0)) << Integer.SIZE | sizeBytes;
  }

  int tag(int bundle) {
    return (int) (bundles.array[bundle] >>> (Integer.SIZE + 1));
  }

  boolean isComplete(int bundle) {
    return (bundles.array[bundle] >>> Integer.SIZE & 1) != 0;
  }

  int sizeBytes(int bundle) {
    return (int) bundles.array[bundle];
  }

  int sizeBytes() {
    int sum = 0;
    for (int i = 0; i < bundles.size; i++) {
      sum += sizeBytes(i);
    }
    return sum;
  }

  void write(ByteWriter out) {
    out.putLow(salt, Long.BYTES);
    out.putUnsigned(staleBatch);
    for (Run.Part part : parts) {
      out.putByte(part.isEmpty() ? 0 : part.hasDue ? 2 : 1);
      if (!part.isEmpty()) {
        out.putUnsigned(part.oldestBatch);
        out.putUnsigned(part.newestBatch);
      }
      if (part.hasDue) {
        out.putSigned(part.firstDueMs);
      }
    }
    out.putUnsigned(bundles.size);
    for (int i = 0; i < bundles.size; i++) {
      out.putLow(bundles.array[i] >>> Integer.SIZE, Integer.BYTES);
      out.putUnsigned(sizeBytes(i) / Long.BYTES);
    }
  }

  static RunSummary read(ByteReader in, int stores) {
    long salt = in.getLow(Long.BYTES);
    long staleBatch = in.getUnsigned();
    Run.Part[] parts = new Run.Part[stores];
    for (int store = 0; store < stores; store++) {
      Run.Part part = new Run.Part();
      int kind = in.getCount(2);
      if (kind > 0) {
        part.oldestBatch = in.getUnsigned();
        part.newestBatch = in.getUnsigned();
      }
      part.hasDue = kind == 2;
      part.firstDueMs = part.hasDue ? in.getSigned() : Long.MAX_VALUE;
      parts[store] = part;
    }
    Words bundles = new Words();
    for (int left = in.getCount(in.remaining()), offset = 0; left > 0; left--) {
      long marked = in.getLow(Integer.BYTES);
      int sizeBytes = Long.BYTES * in.getCount(MOST_BUNDLE_WORDS);
      if (marked >>> (BundleIndex.TAG_BITS + 1) != 0
          || sizeBytes < BundleReader.HEADER_BYTES
          || offset >= BundleIndex.MAX_OFFSET) {
        throw in.damaged("a bundle's tag, size or place is impossible");
      }
      bundles.add(marked << Integer.SIZE | sizeBytes);
      offset += sizeBytes;
    }
    return new RunSummary(salt, staleBatch, parts, bundles);
  }
}
