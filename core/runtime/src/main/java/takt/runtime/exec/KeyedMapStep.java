package takt.runtime.exec;

import takt.api.KeyedStream.Mapper;

/** Turns each record into another, given its key's state. A {@link Template}. */
public final class KeyedMapStep implements Receiver {
  private final Mapper<Object, Object, Object> function;
  private final StateCell cell;
  private final Frame frame;
  private final Receiver next;

  KeyedMapStep(
      Mapper<Object, Object, Object> function, StateCell cell, Frame frame, Receiver next) {
    this.function = function;
    this.cell = cell;
    this.frame = frame;
    this.next = next;
  }

  @Override
  public void accept(Object record) {
    next.accept(UserCode.result(function.apply(record, cell, frame)));
  }
}
