package takt.sim.sink;

import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import takt.api.connector.LogException;

/** How the readings for gaps in a {@link SimSink} stand. A test sets that. */
public final class SimGaps {
  /** By log: refused while it is being read, and lost if it has a gap. Any other is sound. */
  public final Map<Integer, LogException.Kind> verdicts = new TreeMap<>();

  /** The logs of which a publisher has heard that another has read them. */
  public final Set<Integer> recalled = new TreeSet<>();

  void requireNoneIn(int log) throws LogException {
    LogException.Kind verdict = verdicts.get(log);
    if (verdict != null) {
      throw new LogException(verdict, "the reading of log " + log, "");
    }
  }
}
