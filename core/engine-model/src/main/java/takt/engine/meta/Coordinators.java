package takt.engine.meta;

import java.util.List;
import takt.base.StoredFormat;

/** Every coordinator that has ever run, under its latest addresses. */
public record Coordinators(List<Entry> all) {
  public static final StoredFormat<Coordinators> FORMAT =
      new StoredFormat<>("list of coordinators", 1, Coordinators.class);

  /**
   * One coordinator.
   *
   * @param http the URL of its HTTP API
   */
  public record Entry(String id, String address, String http) {}
}
