package takt.sim.scenario;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.Set;
import takt.api.Job;
import takt.api.KeyedStream;
import takt.api.Pipeline;
import takt.api.Stream;
import takt.sim.workload.WordCount;
import takt.sim.workload.Workload;

/**
 * {@link WordCount}, with something that may throw after each call of a keyed function has changed
 * its state.
 */
record Troubled(Runnable trouble) implements Workload {
  private static final WordCount WORDS = new WordCount(300, 60_000);
  private static final Set<Class<?>> STREAMS = Set.of(Stream.class, KeyedStream.class);

  @Override
  public Job job() {
    return (pipeline, options) ->
        WORDS.define((Pipeline) around(Pipeline.class, pipeline), options);
  }

  @Override
  public Record decode(long bits) {
    return WORDS.decode(bits);
  }

  @Override
  public PlainLoop newLoop(long intervalMs) {
    return WORDS.newLoop(intervalMs);
  }

  private Object around(Class<?> type, Object target) {
    return Proxy.newProxyInstance(
        type.getClassLoader(),
        new Class<?>[] {type},
        (proxy, method, arguments) -> {
          if (type == KeyedStream.class && method.getName().equals("map")) {
            int last = arguments.length - 1;
            arguments[last] = troubled(method.getParameterTypes()[last], arguments[last]);
          }
          Object result = call(method, target, arguments);
          return STREAMS.contains(method.getReturnType())
              ? around(method.getReturnType(), result)
              : result;
        });
  }

  private Object troubled(Class<?> type, Object function) {
    return Proxy.newProxyInstance(
        type.getClassLoader(),
        new Class<?>[] {type},
        (proxy, method, arguments) -> {
          Object result = call(method, function, arguments);
          trouble.run();
          return result;
        });
  }

  private static Object call(Method method, Object target, Object[] arguments) throws Throwable {
    try {
      return method.invoke(target, arguments);
    } catch (InvocationTargetException e) {
      throw e.getCause();
    }
  }
}
