package takt.runtime.exec;

import takt.api.KeyedStream.FlatMapper;

/** Turns each record into any number of others, given its key's state. A {@link Template}. */
public final class KeyedFlatMapStep implements Receiver {
  private final FlatMapper<Object, Object, Object> function;
  private final StateCell cell;
  private final Fanout out;

  KeyedFlatMapStep(FlatMapper<Object, Object, Object> function, StateCell cell, Fanout out) {
    this.function = function;
    this.cell = cell;
    this.out = out;
  }

  @Override
  public void accept(Object record) {
    out.begin();
    function.apply(record, cell, out);
    out.end();
  }
}
