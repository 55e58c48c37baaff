package takt.engine.worker.batch;

import java.io.IOException;

/** A batch has run on a cut that its source then took back. The source may well be sound. */
public final class CutLostException extends IOException {
  private static final long serialVersionUID = 1;

  CutLostException(String message) {
    super(message);
  }

  CutLostException(Throwable cause) {
    super(cause instanceof IOException ? cause.getMessage() : cause.toString(), cause.getCause());
  }
}
