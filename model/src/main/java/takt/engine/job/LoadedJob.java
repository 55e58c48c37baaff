package takt.engine.job;

import java.io.Closeable;
import takt.api.connector.Source;
import takt.runtime.Program;

/** A job's code in one process. Closing it closes the source and lets the classes go. */
public interface LoadedJob extends Closeable {
  Program program();

  Source source();

  /** Whether the job's jar brings connectors, which an upgrade then has to replace too. */
  default boolean bringsConnectors() {
    return false;
  }
}
