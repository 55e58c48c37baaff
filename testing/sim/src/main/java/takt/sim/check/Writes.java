package takt.sim.check;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import takt.base.Metastore;

/** Takes metastore writes apart. */
public final class Writes {
  private Writes() {}

  /** What a write leaves in the entries that it makes or changes. */
  public static Map<String, byte[]> dataByPath(List<Metastore.Change> changes) {
    Map<String, byte[]> written = new LinkedHashMap<>();
    for (Metastore.Change change : changes) {
      if (change instanceof Metastore.Create create) {
        written.put(create.path(), create.data());
      } else if (change instanceof Metastore.Update update) {
        written.put(update.path(), update.data());
      }
    }
    return written;
  }
}
