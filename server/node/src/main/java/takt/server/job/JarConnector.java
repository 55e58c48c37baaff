package takt.server.job;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import takt.api.connector.LogSink;
import takt.api.connector.Logs;
import takt.api.connector.ReaderContext;
import takt.api.connector.ShardWriter;
import takt.api.connector.Sink;
import takt.api.connector.Source;
import takt.api.connector.SourceReader;
import takt.engine.code.JobCode;
import takt.runtime.ContextLoader;
import takt.runtime.JobFailedException;

/**
 * Stands before a connector from a job's jar, and before the parts that it opens. Their calls get
 * the jar as the context class loader, and a reader's are kept off the event loop.
 */
record JarConnector(Object own, ClassLoader classes) implements InvocationHandler {
  private static final Set<Class<?>> PARTS =
      Set.of(Source.class, SourceReader.class, Sink.class, ShardWriter.class, Logs.class);

  static <T> T around(Class<T> type, Object own, ClassLoader classes) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(), new Class<?>[] {type}, new JarConnector(own, classes)));
  }

  /** The class of a connector's part, whether or not this stands before it. */
  static Class<?> classOf(Object part) {
    return Proxy.isProxyClass(part.getClass())
            && Proxy.getInvocationHandler(part) instanceof JarConnector connector
        ? connector.own.getClass()
        : part.getClass();
  }

  @Override
  public @Nullable Object invoke(Object proxy, Method method, Object[] arguments) throws Throwable {
    if (method.getName().equals("equals")) {
      return proxy == arguments[0];
    }
    Object result;
    try (var unused = new ContextLoader(classes)) {
      result = method.invoke(own, arguments);
    } catch (InvocationTargetException e) {
      throw contained(e.getTargetException(), method);
    }
    if (result instanceof Optional<?> some && some.orElse(null) instanceof Source dry) {
      return Optional.of(withKnownKind(around(Source.class, dry, classes)));
    }
    if (result == null || !PARTS.contains(method.getReturnType())) {
      return result;
    }
    Class<?> type = method.getReturnType();
    if (type == Sink.class && result instanceof LogSink) {
      type = LogSink.class;
    }
    if (type == Logs.class && result instanceof LogSink) {
      // Closing such logs closes the sink too, which a publisher must know.
      Class<?>[] both = {Logs.class, LogSink.class};
      return Proxy.newProxyInstance(type.getClassLoader(), both, new JarConnector(result, classes));
    }
    Object part = around(type, result, classes);
    return part instanceof SourceReader reader
        ? new JarReader(reader, ((ReaderContext) arguments[1]).wake())
        : part instanceof Source source ? withKnownKind(source) : part;
  }

  /** Callers are ready for exceptions. An error would stop their node, or end their thread. */
  private static Throwable contained(Throwable thrown, Method method) {
    if (thrown instanceof Exception || thrown instanceof OutOfMemoryError) {
      return thrown;
    }
    return new JobFailedException(
        "%s.%s of the job's jar threw %s"
            .formatted(
                method.getDeclaringClass().getSimpleName(),
                method.getName(),
                JobCode.describe(thrown)),
        thrown);
  }

  /** Asks once, here, what the event loop will want to know of a source. */
  private static Source withKnownKind(Source source) {
    Map<String, Object> known =
        Map.of(
            "paced",
            source.paced(),
            "bounded",
            source.bounded(),
            "estimatedRecords",
            source.estimatedRecords());
    InvocationHandler asked = Proxy.getInvocationHandler(source);
    return (Source)
        Proxy.newProxyInstance(
            Source.class.getClassLoader(),
            new Class<?>[] {Source.class},
            (proxy, method, arguments) ->
                known.containsKey(method.getName())
                    ? known.get(method.getName())
                    : asked.invoke(proxy, method, arguments));
  }
}
