package takt.engine.worker.batch;

import takt.runtime.JobFailedException;

/**
 * A stage has given two partners different results. The cause may lie at another place, in its
 * input or in an earlier stage, whose partners then differ too.
 */
public final class PartnersDifferException extends JobFailedException {
  private static final long serialVersionUID = 1;

  private final int stage;

  PartnersDifferException(int stage, String message) {
    super(message);
    this.stage = stage;
  }

  public int stage() {
    return stage;
  }
}
