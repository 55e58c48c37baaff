package takt.runtime.aggregate;

import java.util.function.Function;
import takt.runtime.codec.Codec;
import takt.runtime.codec.Words;
import takt.runtime.exec.Receiver;
import takt.runtime.exec.Sender;
import takt.runtime.exec.UserCode;

/** Makes each record a part of its own. A {@link takt.runtime.exec.Template}. */
public final class PartWriter implements PartSink, Receiver {
  private final KeyWriter key;
  private final Function<Object, Object> valueOf;
  private final Codec codec;
  private final Sender sender;

  PartWriter(Aggregation aggregation, KeyWriter key, Sender sender) {
    this.key = key;
    this.valueOf = aggregation.valueOf();
    this.codec = aggregation.codec();
    this.sender = sender;
  }

  /** Takes a record whose time does not matter. */
  @Override
  public void accept(Object record) {
    add(record, 0);
  }

  @Override
  public void add(Object record, long timeMs) {
    Words out = sender.begin();
    key.write(record, out);
    sender.endKey(out);
    int at = out.extend(Aggregation.TIME_WORDS);
    out.array[at] = timeMs;
    out.array[at + 1] = timeMs;
    codec.write(UserCode.result(valueOf.apply(record)), out);
    sender.end(out);
  }
}
