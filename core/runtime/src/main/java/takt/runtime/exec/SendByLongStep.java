package takt.runtime.exec;

import java.lang.invoke.MethodHandles;
import java.util.function.ToLongFunction;
import takt.runtime.codec.ClassCopies;
import takt.runtime.codec.Codec;
import takt.runtime.codec.Words;
import takt.runtime.shuffle.Edge;

/**
 * Like {@link SendStep}, for a key that needs no box. A {@link Template}, whose data is the codec.
 */
public final class SendByLongStep extends Sender implements Receiver {
  private static final Codec CODEC = ClassCopies.data(MethodHandles.lookup(), Codec.class);

  private final ToLongFunction<Object> key;

  SendByLongStep(Stage stage, Edge edge, ToLongFunction<Object> key) {
    super(stage, edge);
    this.key = key;
  }

  @Override
  public void accept(Object record) {
    Words out = begin();
    out.add(key.applyAsLong(record));
    CODEC.write(record, out);
    end(out);
  }
}
