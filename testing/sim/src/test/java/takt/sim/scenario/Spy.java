package takt.sim.scenario;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiPredicate;
import java.util.function.LongFunction;
import java.util.function.ToIntFunction;
import java.util.function.UnaryOperator;
import takt.engine.job.JobSpec;
import takt.runtime.Lane;
import takt.runtime.Program;
import takt.runtime.Routing;
import takt.runtime.StageResult;
import takt.runtime.Step;

/** Stands between the engine and its lanes. */
final class Spy {
  private Spy() {}

  /** Shows the filter each call's name and arguments, and skips the call if it says false. */
  static void onLanes(Trial trial, BiPredicate<String, Object[]> filter) {
    trial.cluster().loader().wrapPrograms((spec, program) -> spied(program, filter, r -> r));
  }

  /** Also tells of each batch that a warm-up runs. */
  static void onLanes(Trial trial, BiPredicate<String, Object[]> filter, Runnable warmsUp) {
    onLanes(trial, new WatchingWarmUps(filter, warmsUp));
  }

  private record WatchingWarmUps(BiPredicate<String, Object[]> filter, Runnable warmsUp)
      implements BiPredicate<String, Object[]> {
    @Override
    public boolean test(String call, Object[] args) {
      return filter.test(call, args);
    }
  }

  /** On several workers, only a warm-up gives one lane all key groups. */
  private static boolean beginsAWarmUp(String call, Object[] args) {
    return call.equals("assign")
        && ((BitSet) args[0]).cardinality() == ((Routing) args[1]).laneOfGroup().length;
  }

  /** Gives each revision of the code other digests of its work, as a real change would. */
  static void varyDigestsByRevision(Trial trial) {
    varyDigests(trial, spec -> 1 + 2 * spec.code().revision());
  }

  /** Multiplies the digests of all work by an odd factor. */
  static void varyDigests(Trial trial, ToIntFunction<JobSpec> factor) {
    trial
        .cluster()
        .loader()
        .wrapPrograms(
            (spec, program) ->
                spied(program, (call, args) -> true, r -> scaled(r, factor.applyAsInt(spec))));
  }

  /** Has each stage hand over this many MiB of rows, which take only one of memory. */
  static void inflateRows(Trial trial, int mebibytes) {
    byte[][] pieces = new byte[mebibytes][];
    Arrays.fill(pieces, new byte[1 << 20]);
    UnaryOperator<ByteBuf> inflated =
        rows -> {
          rows.release();
          return Unpooled.wrappedBuffer(pieces);
        };
    trial
        .cluster()
        .loader()
        .wrapPrograms(
            (spec, program) -> spied(program, (call, args) -> true, r -> changed(r, 1, inflated)));
  }

  private static Object scaled(Object result, int factor) {
    return changed(result, factor, rows -> rows);
  }

  private static Object changed(Object result, int factor, UnaryOperator<ByteBuf> rows) {
    return result instanceof StageResult r
        ? new StageResult(
            r.shuffleBuffers(),
            r.setAside(),
            r.asideDigest(),
            r.hotOwners(),
            r.handedOut(),
            r.splitKeys(),
            r.splitDigest(),
            rows.apply(r.rows()),
            r.records(),
            r.rejects(),
            r.errors(),
            r.late(),
            r.counts(),
            r.inputDigest(),
            factor * r.workDigest(),
            r.outputDigest(),
            r.partial(),
            r.nextBatch())
        : result;
  }

  private static Program spied(
      Program program, BiPredicate<String, Object[]> filter, UnaryOperator<Object> results) {
    return proxy(
        Program.class,
        (proxy, method, args) -> {
          LongFunction<UnaryOperator<Object>> byBatch = batch -> results;
          if (method.getName().equals("newLaneAfter") && Proxy.isProxyClass(args[0].getClass())) {
            Spied earlier = (Spied) Proxy.getInvocationHandler(args[0]);
            long lastBatch = (long) args[1];
            args[0] = earlier.lane();
            byBatch = batch -> batch <= lastBatch ? earlier.results().apply(batch) : results;
          }
          Object result = call(method, program, args);
          return result instanceof Lane lane
              ? proxy(Lane.class, new Spied(lane, filter, byBatch, new AtomicBoolean()))
              : result;
        });
  }

  private record Spied(
      Lane lane,
      BiPredicate<String, Object[]> filter,
      LongFunction<UnaryOperator<Object>> results,
      AtomicBoolean warmsUp)
      implements InvocationHandler {
    @Override
    public Object invoke(Object proxy, Method method, Object[] args) throws Throwable {
      if (beginsAWarmUp(method.getName(), args)) {
        warmsUp.set(true);
      } else if (warmsUp.get()
          && method.getName().equals("runFirst")
          && filter instanceof WatchingWarmUps watching) {
        watching.warmsUp().run();
      }
      Object skipped = method.getReturnType() == boolean.class ? false : null;
      Object result = filter.test(method.getName(), args) ? call(method, lane, args) : skipped;
      return args != null && args[0] instanceof Step step
          ? results.apply(step.batch()).apply(result)
          : result;
    }
  }

  private static <T> T proxy(Class<T> type, InvocationHandler handler) {
    return type.cast(
        Proxy.newProxyInstance(Spy.class.getClassLoader(), new Class<?>[] {type}, handler));
  }

  private static Object call(Method method, Object target, Object[] args) throws Throwable {
    try {
      return method.invoke(target, args);
    } catch (InvocationTargetException e) {
      throw e.getCause();
    }
  }
}
