package takt.runtime.exec;

import java.util.function.BiFunction;
import takt.api.Context;

/** Turns each record into another, given its context. A {@link Template}. */
public final class ContextMapStep implements Receiver {
  private final BiFunction<Object, Context, Object> function;
  private final Frame frame;
  private final Receiver next;

  ContextMapStep(BiFunction<Object, Context, Object> function, Frame frame, Receiver next) {
    this.function = function;
    this.frame = frame;
    this.next = next;
  }

  @Override
  public void accept(Object record) {
    next.accept(UserCode.result(function.apply(record, frame)));
  }
}
