package takt.cli.bench;

import java.util.List;

/** What a trial found. It prints as text, or as the JSON of its own fields. */
public interface Verdict {
  /** Empty if the check has passed. */
  List<String> problems();

  String text();
}
