package takt.runtime.aggregate;

import takt.api.Timer;
import takt.api.Window;
import takt.api.WindowedStream.Result;
import takt.api.migrations.Rule;
import takt.runtime.codec.Codec;
import takt.runtime.codec.Type;
import takt.runtime.codec.Words;
import takt.runtime.exec.Receiver;
import takt.runtime.exec.Stage;
import takt.runtime.exec.UserCode;
import takt.runtime.time.FiringOrigins;

/**
 * Turns an aggregate's values into records, and passes them on. A {@link
 * takt.runtime.exec.Template}.
 */
public final class ResultStep implements Results {
  private final Stage stage;
  private final Codec keyCodec;
  private final FiringOrigins origins;
  private final Result<Object, Object, Object> function;
  private final Receiver next;
  private final Codec codec;

  /** Whether a retry needs a copy of the value, since the function may have changed it. */
  private final boolean copies;

  private final Words copy = new Words();

  ResultStep(
      Stage stage,
      Aggregation aggregation,
      Result<Object, Object, Object> function,
      Receiver next) {
    this.stage = stage;
    this.keyCodec = aggregation.keyCodec();
    this.origins = new FiringOrigins(stage, aggregation.edge());
    stage.skips.firesBehind(aggregation.edge(), keyCodec.type);
    this.function = function;
    this.next = next;
    codec = aggregation.codec();
    copies =
        Rule.RESULTS_ARE_COPIED.holdsIn(stage.semantics())
            && codec.type.words() == Type.VARIABLE
            && !(codec.type instanceof Type.Text);
  }

  @Override
  public void emit(Words key, Window window, Object value) {
    origins.enter(Timer.Kind.EVENT_TIME, window.endMs(), key);
    pass(key, window, value, 0);
  }

  private void pass(Words key, Window window, Object value, int retries) {
    int pathWords = stage.frame.path.size;
    try {
      stage.skips.checkFiring();
      if (copies) {
        copy.clear();
        codec.write(value, copy);
      }
      Object decoded = keyCodec.read(new Words(key.array, key.at, key.size));
      next.accept(UserCode.result(function.apply(decoded, window, value)));
    } catch (Throwable failure) {
      if (stage.retryOrReject(failure, retries, keyCodec.type, key)) {
        stage.frame.path.size = pathWords;
        pass(key, window, copies ? Results.decode(codec, copy) : value, retries + 1);
      }
    }
  }
}
