package takt.engine.job;

import java.util.Locale;

/** What the deletion of a job may give up, besides its state and the output in the store. */
public enum DeleteOption {
  /** Takt's brokers may trim the input that the job's archive needs. */
  FREE_INPUT,

  /** Committed batches go although a sink is not known to have them. */
  DROP_UNPUBLISHED;

  /** Its name in the query of an HTTP request. */
  public String parameter() {
    return name().toLowerCase(Locale.ROOT);
  }
}
