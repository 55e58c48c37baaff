package takt.broker;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/**
 * What Takt keeps in memory for one of Kafka's logs. It lies in a field that {@link FlowPatches}
 * adds, since every fetch needs it, and so it ends with the log.
 */
final class LogState {
  static final String FIELD = "taktState";

  private static final VarHandle SLOT = slot();

  final LogGate gate;
  final LogSync sync;
  final FollowerRace race = new FollowerRace();

  private LogState(UnifiedLog log) {
    gate = new LogGate(log);
    sync = new LogSync(log);
  }

  static LogState of(UnifiedLog log) {
    Object state = SLOT.getAcquire(log);
    if (state == null) {
      LogState made = new LogState(log);
      state = SLOT.compareAndExchange(log, (Object) null, (Object) made);
      return state == null ? made : (LogState) state;
    }
    return (LogState) state;
  }

  private static VarHandle slot() {
    try {
      return MethodHandles.lookup().findVarHandle(UnifiedLog.class, FIELD, Object.class);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Kafka's classes were loaded before they were changed", e);
    }
  }
}
