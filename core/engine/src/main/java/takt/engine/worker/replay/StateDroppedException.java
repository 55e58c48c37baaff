package takt.engine.worker.replay;

import java.io.IOException;
import takt.runtime.disk.StateLostException;

/**
 * Key groups are lost to their worker, or cannot be sent to the next. That ends only the attempt:
 * the next one finds that nobody holds them, and rebuilds them from the checkpoint.
 */
public final class StateDroppedException extends IOException {
  private static final long serialVersionUID = 1;

  public StateDroppedException(StateLostException lost) {
    super(lost.getMessage() + ". It is rebuilt from the checkpoint");
  }

  StateDroppedException(long sizeBytes) {
    super(
        "%d MiB of state are too much to hand over, and are rebuilt from the checkpoint"
            .formatted(sizeBytes >> 20));
  }

  StateDroppedException() {
    super("key groups that were copied ahead have been freed before their move, and are rebuilt");
  }
}
