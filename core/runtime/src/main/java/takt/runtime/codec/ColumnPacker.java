package takt.runtime.codec;

/**
 * Packs a column of numbers, 64 at a time, in whichever of three ways takes the fewest bits: as
 * distances from the least value, as steps from one value to the next, or as distances with the
 * zeros left out. docs/formats/rows.md gives the bytes.
 */
public final class ColumnPacker {
  private static final int RUN = 64;
  private static final int DISTANCES = 0;
  private static final int STEPS = 1;
  private static final int SPARSE = 2;

  /** Six bits hold a width, so a width of 63 is stored as 64. */
  private static final int WIDEST = 63;

  private final long[] run = new long[RUN];

  /** Packs {@code count} values that lie {@code stride} apart. */
  public void pack(long[] values, int start, int stride, int count, ByteWriter out) {
    long previous = 0;
    for (int done = 0; done < count; done += RUN) {
      int length = Math.min(RUN, count - done);
      previous = tightPackRun(values, start + done * stride, stride, length, previous, out);
    }
  }

  /** Gives the bytes that {@link #pack} would for this many copies of one value. */
  public static void packCopies(long value, int count, ByteWriter out) {
    for (int done = 0; done < count; done += RUN) {
      header(DISTANCES, 0, done == 0 ? value : 0, out);
    }
  }

  private long tightPackRun(
      long[] values, int at, int stride, int n, long previous, ByteWriter out) {
    long[] run = this.run;
    long first = values[at];
    long min = first;
    long max = first;
    long last = first;
    long minStep = Long.MAX_VALUE;
    long maxStep = Long.MIN_VALUE;
    run[0] = first;
    for (int i = 1; i < n; i++) {
      long value = values[at + i * stride];
      run[i] = value;
      min = Math.min(min, value);
      max = Math.max(max, value);
      minStep = Math.min(minStep, value - last);
      maxStep = Math.max(maxStep, value - last);
      last = value;
    }
    int width = width(max - min);
    int stepWidth = width(maxStep - minStep);
    if (n > 2 && stepWidth < width) {
      header(STEPS, stepWidth, first - previous, out);
      out.putSigned(minStep);
      for (int i = 0; i < n - 1; i++) {
        run[i] = run[i + 1] - run[i];
      }
      tightPutBits(n - 1, minStep, stepWidth, out);
    } else if (min == 0 && width > 12) {
      packSparse(n, max, previous, out);
    } else {
      header(DISTANCES, width, min - previous, out);
      tightPutBits(n, min, width, out);
    }
    return last;
  }

  private void packSparse(int n, long max, long previous, ByteWriter out) {
    long present = 0;
    long min = max;
    int kept = 0;
    for (int i = 0; i < n; i++) {
      long value = run[i];
      long nonZero = -value >>> 63;
      run[kept] = value;
      kept += (int) nonZero;
      present |= nonZero << i;
      min = Math.min(min, value | ((nonZero - 1) >>> 1));
    }
    int width = width(max - min);
    header(SPARSE, width, min - previous, out);
    out.putLow(present, (n + 7) / 8);
    tightPutBits(kept, min, width, out);
  }

  private static int width(long range) {
    int bits = Long.SIZE - Long.numberOfLeadingZeros(range);
    return bits == WIDEST ? Long.SIZE : bits;
  }

  private static void header(int way, int width, long base, ByteWriter out) {
    out.putByte(way << 6 | Math.min(width, WIDEST));
    out.putSigned(base);
  }

  private void tightPutBits(int n, long base, int width, ByteWriter out) {
    if (width == 0) {
      return;
    }
    out.ensure((RUN + 1) * Long.BYTES);
    byte[] bytes = out.bytes;
    int at = out.size;
    long pending = 0;
    int used = 0;
    for (int i = 0; i < n; i++) {
      long value = run[i] - base;
      pending |= value << used;
      used += width;
      if (used >= Long.SIZE) {
        ByteWriter.LONGS.set(bytes, at, pending);
        at += Long.BYTES;
        used -= Long.SIZE;
        pending = value >>> 1 >>> (width - used - 1);
      }
    }
    ByteWriter.LONGS.set(bytes, at, pending);
    out.size = at + (used + 7) / 8;
  }

  /** The inverse of {@link #pack}. */
  public void unpack(ByteReader in, long[] values, int start, int stride, int count) {
    long previous = 0;
    for (int done = 0; done < count; done += RUN) {
      int n = Math.min(RUN, count - done);
      unpackRun(in, n, previous);
      for (int i = 0; i < n; i++) {
        values[start + (done + i) * stride] = run[i];
      }
      previous = run[n - 1];
    }
  }

  private void unpackRun(ByteReader in, int n, long previous) {
    int header = in.getByte();
    int width = (header & WIDEST) == WIDEST ? Long.SIZE : header & WIDEST;
    long base = previous + in.getSigned();
    switch (header >>> 6) {
      case DISTANCES -> getBits(in, 0, n, base, width);
      case STEPS -> {
        getBits(in, 1, n - 1, in.getSigned(), width);
        run[0] = base;
        for (int i = 1; i < n; i++) {
          run[i] += run[i - 1];
        }
      }
      case SPARSE -> {
        long present = in.getLow((n + 7) / 8) & (-1L >>> (RUN - n));
        int kept = Long.bitCount(present);
        getBits(in, 0, kept, base, width);
        for (int i = n - 1; i >= 0; i--) {
          run[i] = (present >>> i & 1) == 0 ? 0 : run[--kept];
        }
      }
      default -> throw in.damaged("an unknown way of packing");
    }
  }

  private void getBits(ByteReader in, int first, int n, long base, int width) {
    int start = in.skip((n * width + 7) / 8);
    byte[] bytes = in.bytes;
    long mask = width == Long.SIZE ? -1 : (1L << width) - 1;
    for (int i = 0; i < n; i++) {
      int bit = i * width;
      int at = start + (bit >>> 3);
      int shift = bit & 7;
      long value = (long) ByteWriter.LONGS.get(bytes, at) >>> shift;
      if (shift + width > Long.SIZE) {
        value |= (long) bytes[at + Long.BYTES] << (Long.SIZE - shift);
      }
      run[first + i] = base + (value & mask);
    }
  }
}
