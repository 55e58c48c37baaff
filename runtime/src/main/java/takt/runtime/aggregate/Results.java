package takt.runtime.aggregate;

import takt.api.Timer;
import takt.api.Window;
import takt.api.WindowedStream.Result;
import takt.runtime.codec.Codec;
import takt.runtime.codec.Words;
import takt.runtime.exec.Receiver;
import takt.runtime.exec.Stage;
import takt.runtime.exec.UserCode;
import takt.runtime.time.FiringOrigins;

/** Turns an aggregate's values into records, and passes them on. */
public final class Results {
  private final Stage stage;
  private final Codec keyCodec;
  private final FiringOrigins origins;
  private final Result<Object, Object, Object> function;
  private final Receiver next;

  public Results(
      Stage stage,
      Aggregation aggregation,
      Result<Object, Object, Object> function,
      Receiver next) {
    this.stage = stage;
    this.keyCodec = aggregation.keyCodec();
    this.origins = new FiringOrigins(stage, aggregation.edge());
    this.function = function;
    this.next = next;
  }

  void emit(Words key, Window window, Object value) {
    origins.enter(Timer.Kind.EVENT_TIME, window.endMs(), key);
    try {
      Object decoded = keyCodec.read(new Words(key.array, key.at, key.size));
      next.accept(UserCode.result(function.apply(decoded, window, value)));
    } catch (Throwable failure) {
      stage.reject(failure, keyCodec.type, key);
    }
  }
}
