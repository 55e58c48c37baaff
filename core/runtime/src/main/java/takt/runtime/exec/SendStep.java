package takt.runtime.exec;

import java.util.function.Function;
import takt.runtime.codec.Codec;
import takt.runtime.codec.Words;

/** Encodes each record and its key for a later stage. A {@link Template}. */
public final class SendStep implements Receiver {
  private final Function<Object, Object> key;
  private final Codec keyCodec;
  private final Codec codec;
  private final Sender sender;

  SendStep(Function<Object, Object> key, Codec keyCodec, Codec codec, Sender sender) {
    this.key = key;
    this.keyCodec = keyCodec;
    this.codec = codec;
    this.sender = sender;
  }

  @Override
  public void accept(Object record) {
    Words out = sender.begin();
    keyCodec.write(UserCode.result(key.apply(record)), out);
    sender.endKey(out);
    codec.write(record, out);
    sender.end(out);
  }
}
