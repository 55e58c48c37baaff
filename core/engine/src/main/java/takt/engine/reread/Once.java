package takt.engine.reread;

import takt.api.connector.Metadata;
import takt.api.connector.RecordSink;

/** Passes a cut's records on once, however often they are read. */
final class Once implements RecordSink {
  private final RecordSink into;
  private long passed;
  private long seen;
  private boolean isPassing;

  Once(RecordSink into) {
    this.into = into;
  }

  /** Whether the lane has thrown, which a reader may report as a failure of its own. */
  boolean wasRefused() {
    return isPassing;
  }

  void rewind() {
    seen = 0;
  }

  @Override
  public void accept(long offset, byte[] bytes, int start, int length) {
    if (countRepeats(1) == 0) {
      isPassing = true;
      into.accept(offset, bytes, start, length);
      isPassing = false;
    }
  }

  @Override
  public void accept(long offset, Metadata metadata, byte[] bytes, int start, int length) {
    if (countRepeats(1) == 0) {
      isPassing = true;
      into.accept(offset, metadata, bytes, start, length);
      isPassing = false;
    }
  }

  @Override
  public void acceptAll(long firstOffset, byte[] bytes, int start, int size, int count) {
    int repeats = countRepeats(count);
    if (repeats < count) {
      isPassing = true;
      into.acceptAll(firstOffset + repeats, bytes, start + repeats * size, size, count - repeats);
      isPassing = false;
    }
  }

  @Override
  public boolean wantsMetadata() {
    return into.wantsMetadata();
  }

  private int countRepeats(int count) {
    int repeats = (int) Math.min(count, passed - seen);
    seen += count;
    passed = Math.max(passed, seen);
    return repeats;
  }
}
