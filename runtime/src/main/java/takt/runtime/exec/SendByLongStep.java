package takt.runtime.exec;

import java.util.function.ToLongFunction;
import takt.runtime.codec.Codec;
import takt.runtime.codec.Words;

/** Like {@link SendStep}, for a key that needs no box. A {@link Template}. */
public final class SendByLongStep implements Receiver {
  private final ToLongFunction<Object> key;
  private final Codec codec;
  private final Sender sender;

  SendByLongStep(ToLongFunction<Object> key, Codec codec, Sender sender) {
    this.key = key;
    this.codec = codec;
    this.sender = sender;
  }

  @Override
  public void accept(Object record) {
    Words out = sender.begin();
    out.add(key.applyAsLong(record));
    codec.write(record, out);
    sender.end(out);
  }
}
