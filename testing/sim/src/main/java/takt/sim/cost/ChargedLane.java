package takt.sim.cost;

import io.netty.buffer.ByteBuf;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.List;
import org.jspecify.annotations.Nullable;
import takt.runtime.Lane;
import takt.runtime.Program;
import takt.runtime.ShuffleBuffer;
import takt.runtime.StageResult;
import takt.simworld.Costs;
import takt.simworld.Simulation;
import takt.simworld.Work;

/**
 * Stands between the engine and a lane, and charges for each stage, each record that a stage starts
 * on, and each byte of state. It knows calls by their types, so a new one is charged like its kin.
 */
public final class ChargedLane implements InvocationHandler {
  private final Lane lane;
  private final RecordScale scale;
  private Work kind = Work.STAGES;
  private Lane.@Nullable Tracker enginesTracker;

  private ChargedLane(Lane lane, RecordScale scale) {
    this.lane = lane;
    this.scale = scale;
    lane.track(this::entered);
  }

  /** The same program, with lanes that are charged for. */
  public static Program inAllLanesOf(Program program, RecordScale scale) {
    return proxy(
        Program.class,
        (proxy, method, args) -> {
          for (int i = 0; i < method.getParameterCount(); i++) {
            if (args[i] instanceof Lane earlier) {
              args[i] = ((ChargedLane) Proxy.getInvocationHandler(earlier)).lane;
            }
          }
          Object result = call(method, program, args);
          return result instanceof Lane made
              ? proxy(Lane.class, new ChargedLane(made, scale))
              : result;
        });
  }

  @Override
  public @Nullable Object invoke(Object proxy, Method method, Object[] args) throws Throwable {
    if (method.getName().equals("track")) {
      enginesTracker = (Lane.Tracker) args[0];
      return null;
    }
    if (method.getName().equals("assign")) {
      kind = (boolean) args[2] ? Work.REPLAY : Work.STAGES;
    }
    for (int i = 0; i < method.getParameterCount(); i++) {
      if (args[i] instanceof ByteBuf chunk) {
        chargeBytes(Work.LOADING, scale.ofChunk(chunk));
        args[i] = scale.headers().restore(chunk);
      } else if (args[i] instanceof Lane.ChunkSink sink) {
        args[i] = charging(sink);
      }
    }
    Object result = call(method, lane, args);
    if (result instanceof StageResult) {
      Simulation.charge(kind, Costs::stageNanos);
    } else if (result instanceof List<?> rerouted) {
      for (Object shuffleBuffer : rerouted) {
        chargeBytes(
            Work.REPLAY,
            (long) scale.factor() * ((ShuffleBuffer) shuffleBuffer).bytes().readableBytes());
      }
    }
    return result;
  }

  private void entered(int partition, long offset) {
    Simulation.chargeRecord(kind, Costs::recordNanos);
    if (enginesTracker != null) {
      enginesTracker.entered(partition, offset);
    }
  }

  private Lane.ChunkSink charging(Lane.ChunkSink sink) {
    return (group, whole) -> {
      ByteBuf chunk = scale.headers().shorten(whole);
      chargeBytes(Work.SAVING, scale.ofChunk(chunk));
      sink.accept(group, chunk);
    };
  }

  private static void chargeBytes(Work what, long realBytes) {
    Simulation.charge(what, costs -> costs.stateByteNanos() * realBytes);
  }

  private static <T> T proxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  private static @Nullable Object call(Method method, Object target, Object[] args)
      throws Throwable {
    try {
      return method.invoke(target, args);
    } catch (InvocationTargetException e) {
      throw e.getCause();
    }
  }
}
