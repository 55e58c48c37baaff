package takt.sim.scenario;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.function.BiPredicate;
import java.util.function.UnaryOperator;
import takt.runtime.Lane;
import takt.runtime.Program;
import takt.runtime.StageResult;

/** Stands between the engine and its lanes. */
final class Spy {
  private Spy() {}

  /** Shows the filter each call's name and arguments, and skips the call if it says false. */
  static void onLanes(Trial trial, BiPredicate<String, Object[]> filter) {
    trial.cluster().loader().wrapPrograms((spec, program) -> spied(program, filter, r -> r));
  }

  /** Gives each revision of the code other digests of its work, as a real change would. */
  static void varyDigestsByRevision(Trial trial) {
    trial
        .cluster()
        .loader()
        .wrapPrograms(
            (spec, program) ->
                spied(
                    program, (call, args) -> true, r -> scaled(r, 1 + 2 * spec.code().revision())));
  }

  private static Object scaled(Object result, int factor) {
    return result instanceof StageResult r
        ? new StageResult(
            r.parcels(),
            r.setAside(),
            r.handedOut(),
            r.splitKeys(),
            r.rows(),
            r.records(),
            r.rejects(),
            r.errors(),
            r.late(),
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
          if (args != null
              && args[0] instanceof Lane earlier
              && Proxy.isProxyClass(earlier.getClass())) {
            args[0] = ((Spied) Proxy.getInvocationHandler(earlier)).lane();
          }
          Object result = call(method, program, args);
          return result instanceof Lane lane
              ? proxy(Lane.class, new Spied(lane, filter, results))
              : result;
        });
  }

  private record Spied(
      Lane lane, BiPredicate<String, Object[]> filter, UnaryOperator<Object> results)
      implements InvocationHandler {
    @Override
    public Object invoke(Object proxy, Method method, Object[] args) throws Throwable {
      return filter.test(method.getName(), args) ? results.apply(call(method, lane, args)) : null;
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
