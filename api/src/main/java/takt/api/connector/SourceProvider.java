package takt.api.connector;

import java.io.IOException;

/**
 * Makes the sources of one address scheme. Providers are found with {@link
 * java.util.ServiceLoader}.
 */
public interface SourceProvider {
  /** The text before the first colon of an address, such as {@code files}. */
  String scheme();

  /**
   * Checks an address once, at submit, and returns all that {@link #open} needs on any machine at
   * any later time. The result is stored with the job and never shown, so it may hold passwords. It
   * must carry a format version.
   *
   * @throws IllegalArgumentException with a message for the user, if the source cannot serve the
   *     job
   */
  String pin(String address, SourceContext context) throws IOException;

  /**
   * Gives a pinned source the login that an address now has, for {@code takt reconnect}. Override
   * it if {@link #pin} fixes anything that a second call would fix otherwise.
   *
   * @throws IllegalArgumentException if the address is of another source
   */
  default String repin(String pinned, String address, SourceContext context) throws IOException {
    return pin(address, context);
  }

  /** Opens a pinned source. Every process that works on the job does so. */
  Source open(String pinned, SourceContext context) throws IOException;
}
