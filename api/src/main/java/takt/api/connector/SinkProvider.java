package takt.api.connector;

import java.io.IOException;

/**
 * Makes the sinks of one address scheme. Providers are found with {@link java.util.ServiceLoader}.
 */
public interface SinkProvider {
  /** The text before the first colon of an address, such as {@code kafka}. */
  String scheme();

  /**
   * Checks an address once, at submit, prepares what it names, and returns all that {@link #open}
   * needs on any machine at any later time. The result is stored with the job and never shown, so
   * it may hold passwords. It must carry a format version.
   *
   * @throws IllegalArgumentException with a message for the user, if the sink cannot serve the job
   */
  String pin(String address, SinkContext context) throws IOException;

  /** Opens a pinned sink, without waiting for the network. Any worker may do so. */
  Sink open(String pinned, SinkContext context) throws IOException;
}
