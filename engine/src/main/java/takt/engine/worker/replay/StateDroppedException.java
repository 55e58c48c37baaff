package takt.engine.worker.replay;

import java.io.IOException;

/**
 * Key groups have left their worker, and cannot be sent to the next. That ends only the attempt:
 * the next one finds that nobody holds them, and rebuilds them from the checkpoint.
 */
public final class StateDroppedException extends IOException {
  private static final long serialVersionUID = 1;

  StateDroppedException(long sizeBytes) {
    super(
        "%d MiB of state are too much to hand over, and are rebuilt from the checkpoint"
            .formatted(sizeBytes >> 20));
  }
}
