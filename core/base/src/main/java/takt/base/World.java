package takt.base;

import io.netty.buffer.ByteBufAllocator;
import java.nio.LongBuffer;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A node's clock, threads, network, disk and randomness. Protocol code uses nothing else of the
 * machine, so the simulator can run it from a seed.
 */
public interface World {
  int LASTING_WORDS = 512;

  EventLoop loop();

  Network network();

  /** The node's own folder. */
  Disk disk();

  /**
   * One page of memory whose words the next process in this folder finds, however this one ends. A
   * power loss may leave any earlier words. Ask for it once.
   */
  default LongBuffer lastingWords() {
    return LongBuffer.allocate(LASTING_WORDS);
  }

  /** Takes the lines of the node's trace without blocking, or is null if it keeps none. */
  default @Nullable Consumer<String> trace() {
    return null;
  }

  Metastore metastore();

  /** For the loop's thread only. */
  RandomGenerator random();

  ByteBufAllocator allocator();

  /** For the loop's thread only. */
  default CpuUse cpuUse() {
    return CpuUse.UNKNOWN;
  }

  /** The CPU time that the loop's thread has had so far. For that thread only. */
  default long loopCpuMs() {
    return 0;
  }

  /**
   * From now on a {@link LoopWitness} watches the loop, and sends this message each time that it
   * finds the loop at work but held up. It has a thread and a link of its own. A later call
   * replaces the address and the message.
   */
  default void whileLoopIsBusy(String address, byte[] message) {}

  /**
   * How many records each one stands for. It is 1 but in the simulator's drills, which stay true
   * only if a limit that counts records, or their bytes, is divided by it.
   */
  default int recordScale() {
    return 1;
  }

  /** From now on, the network refuses nodes of other clusters. */
  default void joined(ClusterId cluster) {}

  /** Ends a node that must not run where it was started. The reason has the remedy. */
  default void refuseToRun(String reason) {
    throw new IllegalStateException(reason);
  }

  /** Hears of an exception that the node outlives, so that a simulation does not overlook it. */
  default void metDefect(Throwable defect) {}

  /** Starts a short rehearsal, unless this process has had one or must have none. */
  default void wantRehearsal() {}

  /** Whether this process still runs a rehearsal, to get the engine's code compiled. */
  default boolean isRehearsing() {
    return false;
  }

  /** Whether the JVM's compilers are busy. May block. */
  default boolean isCompiling() {
    return false;
  }

  /** The time that they have taken so far, with their waits for a core. */
  default long compilingMs() {
    return 0;
  }

  /** The most that this process's heap can hold. */
  default long heapBytes() {
    return Runtime.getRuntime().maxMemory();
  }

  /** Lets go of memory that was set aside, so that a thread that has run out can go on. */
  default void releaseReserve() {}

  /**
   * Says that a pause would delay the least now, so that garbage is collected if that is nearly
   * due. For the loop's thread only.
   */
  default void mayPauseNow() {}

  /** Starts a thread for work that computes or blocks. */
  Strand strand(String name);
}
