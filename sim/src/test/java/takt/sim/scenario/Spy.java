package takt.sim.scenario;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.function.BiPredicate;
import takt.runtime.Lane;
import takt.runtime.Program;

/** Stands between the engine and its lanes. */
final class Spy {
  private Spy() {}

  /** Shows the filter each call's name and arguments, and skips the call if it says false. */
  static void onLanes(Trial trial, BiPredicate<String, Object[]> filter) {
    trial.cluster().loader().wrapPrograms(program -> filtered(program, filter));
  }

  private static Program filtered(Program program, BiPredicate<String, Object[]> filter) {
    return (Program)
        Proxy.newProxyInstance(
            Spy.class.getClassLoader(),
            new Class<?>[] {Program.class},
            (proxy, method, args) -> {
              if (args != null
                  && args[0] instanceof Lane earlier
                  && Proxy.isProxyClass(earlier.getClass())) {
                args[0] = ((Filtered) Proxy.getInvocationHandler(earlier)).lane();
              }
              Object result = call(method, program, args);
              return result instanceof Lane lane ? filtered(lane, filter) : result;
            });
  }

  private static Object filtered(Lane lane, BiPredicate<String, Object[]> filter) {
    return Proxy.newProxyInstance(
        Spy.class.getClassLoader(), new Class<?>[] {Lane.class}, new Filtered(lane, filter));
  }

  private record Filtered(Lane lane, BiPredicate<String, Object[]> filter)
      implements InvocationHandler {
    @Override
    public Object invoke(Object proxy, Method method, Object[] args) throws Throwable {
      return filter.test(method.getName(), args) ? call(method, lane, args) : null;
    }
  }

  private static Object call(Method method, Object target, Object[] args) throws Throwable {
    try {
      return method.invoke(target, args);
    } catch (InvocationTargetException e) {
      throw e.getCause();
    }
  }
}
