package takt.runtime.exec;

import java.util.function.BiConsumer;
import takt.api.Sums;

/** Lets a function add to an iteration's totals. A {@link Template}. */
public final class SumStep implements Receiver {
  private final BiConsumer<Object, Sums> function;
  private final LaneSums totals;

  SumStep(BiConsumer<Object, Sums> function, LaneSums totals) {
    this.function = function;
    this.totals = totals;
  }

  @Override
  public void accept(Object record) {
    function.accept(record, totals);
  }
}
