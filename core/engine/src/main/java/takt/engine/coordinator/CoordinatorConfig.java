package takt.engine.coordinator;

/**
 * A coordinator's own settings.
 *
 * @param http the URL of its HTTP API
 * @param copies of stored data; counts only when the cluster is founded
 * @param hasServed whether an earlier release ran a coordinator on its folder
 */
public record CoordinatorConfig(String id, String http, int copies, boolean hasServed) {
  public CoordinatorConfig(String id, String http, int copies) {
    this(id, http, copies, false);
  }
}
