package takt.broker;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import kafka.cluster.Partition;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/** Has Kafka look at a high watermark again, which it otherwise does only for a request. */
final class Watermarks {
  private static final MethodHandle RAISE = findRaise();

  private Watermarks() {}

  /** Whether it has risen. */
  static boolean raise(Partition partition) {
    Lock state =
        ((ReentrantReadWriteLock)
                HiddenFields.get(partition, Partition.class, "leaderIsrUpdateLock"))
            .readLock();
    state.lock();
    try {
      var log = partition.leaderLogIfLocal();
      return log.isDefined()
          && (boolean) RAISE.invokeExact(partition, log.get(), Time.SYSTEM.milliseconds());
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new IllegalStateException("cannot raise the high watermark of " + partition, e);
    } finally {
      state.unlock();
    }
  }

  private static MethodHandle findRaise() {
    try {
      return MethodHandles.privateLookupIn(Partition.class, MethodHandles.lookup())
          .findVirtual(
              Partition.class,
              "maybeIncrementLeaderHW",
              MethodType.methodType(boolean.class, UnifiedLog.class, long.class));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this version of Kafka raises high watermarks elsewhere", e);
    }
  }
}
