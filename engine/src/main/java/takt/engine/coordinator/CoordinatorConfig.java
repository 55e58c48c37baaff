package takt.engine.coordinator;

/**
 * A coordinator's own settings.
 *
 * @param http the URL of its HTTP API
 * @param copies of stored data; counts only when the cluster is founded
 */
public record CoordinatorConfig(String id, String http, int copies) {}
