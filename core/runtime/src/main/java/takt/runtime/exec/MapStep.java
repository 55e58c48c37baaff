package takt.runtime.exec;

import java.util.function.Function;

/** Turns each record into another. A {@link Template}. */
public final class MapStep implements Receiver {
  private final Function<Object, Object> function;
  private final Receiver next;

  MapStep(Function<Object, Object> function, Receiver next) {
    this.function = function;
    this.next = next;
  }

  @Override
  public void accept(Object record) {
    next.accept(UserCode.result(function.apply(record)));
  }
}
