package takt.server.job;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import takt.api.connector.ReaderContext;
import takt.api.connector.ShardWriter;
import takt.api.connector.Sink;
import takt.api.connector.Source;
import takt.api.connector.SourceReader;
import takt.runtime.ContextLoader;

/**
 * Stands before a connector from a job's jar, and before the parts that it opens. Their calls get
 * the jar as the context class loader, and a reader's are kept off the event loop.
 */
record JarConnector(Object own, ClassLoader classes) implements InvocationHandler {
  private static final Set<Class<?>> PARTS =
      Set.of(Source.class, SourceReader.class, Sink.class, ShardWriter.class);

  static <T> T around(Class<T> type, Object own, ClassLoader classes) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(), new Class<?>[] {type}, new JarConnector(own, classes)));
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
      throw e.getCause();
    }
    if (result == null || !PARTS.contains(method.getReturnType())) {
      return result;
    }
    Object part = around(method.getReturnType(), result, classes);
    return part instanceof SourceReader reader
        ? new JarReader(reader, ((ReaderContext) arguments[1]).wake())
        : part;
  }
}
