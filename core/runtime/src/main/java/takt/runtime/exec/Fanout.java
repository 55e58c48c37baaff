package takt.runtime.exec;

import org.jspecify.annotations.Nullable;
import takt.api.Emitter;

/** Numbers what a function emits for one record, so that the results keep their order. */
public abstract class Fanout extends Relay implements Emitter<Object> {
  private int place;
  private @Nullable Throwable failure;

  Fanout(Frame frame) {
    super(frame);
  }

  /** Called before the function. */
  public final void begin() {
    failure = null;
    place = frame.extendPath(0);
  }

  /** Called after the function, which may have caught what a later step threw. */
  public final void end() {
    if (failure != null) {
      UserCode.<RuntimeException>rethrow(failure);
    }
    frame.gates.fansOut(frame.path.array[place]);
    frame.path.size = place;
  }

  final void emitted() {
    frame.path.array[place]++;
  }

  final void failed(Throwable thrown) {
    if (failure == null) {
      failure = thrown;
    }
  }
}
