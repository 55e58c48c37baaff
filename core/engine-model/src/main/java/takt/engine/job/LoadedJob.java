package takt.engine.job;

import java.io.Closeable;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Future;
import takt.api.connector.Source;
import takt.runtime.Program;

/** A job's code in one process. Closing it closes the source and lets the classes go. */
public interface LoadedJob extends Closeable {
  Program program();

  Source source();

  /** For each source, a description of the record that it is read as. Empty if that is unknown. */
  default List<String> inputFields() {
    return List.of();
  }

  /**
   * Its {@link #inputFields} after code with these, which may leave a trace in them.
   *
   * @throws IllegalArgumentException if it cannot follow that code
   */
  default List<String> inputFieldsAfter(List<String> earlierFields) {
    return inputFields();
  }

  /**
   * Begins to run a job of Takt's own with connectors like this one's, to get the engine's code
   * compiled. None of this job's code runs. Empty if that does not suit the job or this node.
   * Cancelling the result ends it. Does not block.
   */
  default Optional<Future<?>> rehearse() {
    return Optional.empty();
  }

  /** Whether the job's jar brings connectors, which an upgrade then has to replace too. */
  default boolean bringsConnectors() {
    return false;
  }
}
