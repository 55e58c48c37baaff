package takt.tools.bench;

import java.util.List;
import takt.client.Json;
import takt.client.TaktException;

/** What a trial found. It prints as text, or as the JSON of its own fields. */
public interface Verdict {
  /** Empty if the check has passed. */
  List<String> problems();

  String text();

  default String shown(boolean asJson) {
    return asJson ? Json.text(this) + "\n" : text();
  }

  default void requirePassed() {
    if (!problems().isEmpty()) {
      throw new TaktException("the check failed: " + problems().get(0));
    }
  }
}
