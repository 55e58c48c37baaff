package takt.engine.publish;

import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import takt.engine.publish.AppendProgress.Mark;

/** How far one sequence of steps has been given to the {@link LogAppender}. */
final class ReleasePoint {
  private final LogAppender appender;
  private final long[] entries;
  private Mark mark;

  ReleasePoint(LogAppender appender, Mark from) {
    this.appender = appender;
    mark = from;
    entries = from.entries().clone();
  }

  /** Before the first batch that is not released in full. */
  Mark mark() {
    return mark;
  }

  /** Releases the next step for some logs, and returns the index after its entries in each. */
  Map<Integer, Long> release(PreparedAppend step, IntPredicate logs) {
    Map<Integer, Long> ends = new TreeMap<>();
    for (var each : step.chunks().entrySet()) {
      int log = each.getKey();
      if (logs.test(log)) {
        entries[log] = appender.release(log, entries[log], each.getValue(), step.output());
        ends.put(log, entries[log]);
      }
    }
    mark = step.endsBatch() ? mark.after(step) : mark;
    return ends;
  }

  /** Whether all that this has released for a log is durable. */
  boolean isDurable(int log) {
    return appender.has(log, entries[log]);
  }
}
