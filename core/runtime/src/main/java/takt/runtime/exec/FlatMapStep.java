package takt.runtime.exec;

import java.util.function.BiConsumer;
import takt.api.Emitter;

/** Turns each record into any number of others. A {@link Template}. */
public final class FlatMapStep implements Receiver {
  private final BiConsumer<Object, Emitter<Object>> function;
  private final Fanout out;

  FlatMapStep(BiConsumer<Object, Emitter<Object>> function, Fanout out) {
    this.function = function;
    this.out = out;
  }

  @Override
  public void accept(Object record) {
    out.begin();
    function.accept(record, out);
    out.end();
  }
}
