package takt.runtime.exec;

import java.util.function.Predicate;

/** Passes on some records. A {@link Template}. */
public final class FilterStep implements Receiver {
  private final Predicate<Object> keep;
  private final Receiver next;

  FilterStep(Predicate<Object> keep, Receiver next) {
    this.keep = keep;
    this.next = next;
  }

  @Override
  public void accept(Object record) {
    if (keep.test(record)) {
      next.accept(record);
    }
  }
}
