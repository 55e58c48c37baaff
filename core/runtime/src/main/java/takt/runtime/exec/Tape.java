package takt.runtime.exec;

import java.util.function.Consumer;
import takt.runtime.codec.Words;

/**
 * Collects words that are on their way out of a stage. What the current record added can be taken
 * back; the rest is drained in bulk, between records.
 */
public final class Tape extends Words {
  private final Frame frame;
  private final int fullWords;
  private final Consumer<Words> drain;
  private long serial = -1;
  private int mark;

  Tape(Frame frame, int fullWords, Consumer<Words> drain) {
    this.frame = frame;
    this.fullWords = fullWords;
    this.drain = drain;
  }

  /** The words to append to for the current record. */
  public Words append() {
    if (serial != frame.serial()) {
      serial = frame.serial();
      mark = size;
    }
    return this;
  }

  void takeBack() {
    if (serial == frame.serial()) {
      size = mark;
    }
  }

  boolean isFull() {
    return size >= fullWords;
  }

  /** Must not be called while a record is under way. */
  public void drain() {
    if (size > 0) {
      drain.accept(this);
      clearAndTrim();
    }
    serial = -1;
  }

  void discard() {
    clear();
    serial = -1;
  }
}
