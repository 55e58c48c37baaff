package takt.kafka.sink;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import takt.api.connector.LogException;
import takt.api.connector.Logs;
import takt.api.connector.Logs.Append;
import takt.api.connector.Logs.Tip;

/**
 * Logs that look again if a broker was silent, as a publisher does. A look gives up after a second,
 * which a new connection can take on a busy machine. A single write that got no answer is made
 * again if a look finds that it is missing. Every other answer is passed on.
 */
record PatientLogs(Logs logs) implements InvocationHandler {
  private static final int MOST_LOOKS = 30;

  static Logs of(Logs logs) {
    Class<?>[] types = {Logs.class};
    return (Logs) Proxy.newProxyInstance(Logs.class.getClassLoader(), types, new PatientLogs(logs));
  }

  @Override
  public Object invoke(Object proxy, Method method, Object[] arguments) throws Throwable {
    if (method.getName().equals("find")) {
      return find((int) arguments[0], (Tip) arguments[1], MOST_LOOKS);
    }
    if (method.getName().equals("append")
        && arguments[0] instanceof List<?> appends
        && appends.size() == 1) {
      return List.of(append((Append) appends.get(0), (long) arguments[1], MOST_LOOKS));
    }
    try {
      return method.invoke(logs, arguments);
    } catch (InvocationTargetException e) {
      throw e.getCause();
    }
  }

  private CompletableFuture<Tip> find(int log, Tip known, int looksLeft) {
    return orAfterSilence(logs.find(log, known), looksLeft, () -> find(log, known, looksLeft - 1));
  }

  private CompletableFuture<Tip> append(Append write, long timeMs, int triesLeft) {
    return orAfterSilence(
        logs.append(List.of(write), timeMs).get(0),
        triesLeft,
        () ->
            find(write.log(), write.at(), MOST_LOOKS)
                .thenCompose(
                    found ->
                        found.entries() > write.at().entries()
                            ? CompletableFuture.completedFuture(found)
                            : append(write, timeMs, triesLeft - 1)));
  }

  private static CompletableFuture<Tip> orAfterSilence(
      CompletableFuture<Tip> first, int triesLeft, Supplier<CompletableFuture<Tip>> again) {
    CompletableFuture<Tip> answer = new CompletableFuture<>();
    var unused =
        first
            .exceptionallyCompose(
                failure ->
                    triesLeft > 1 && isSilence(failure)
                        ? again.get()
                        : CompletableFuture.failedFuture(failure))
            .whenComplete(
                (tip, failure) -> {
                  if (failure == null) {
                    answer.complete(tip);
                  } else {
                    answer.completeExceptionally(unwrap(failure));
                  }
                });
    return answer;
  }

  private static boolean isSilence(Throwable failure) {
    return unwrap(failure) instanceof LogException e && e.kind() == LogException.Kind.UNREACHABLE;
  }

  private static Throwable unwrap(Throwable failure) {
    return failure instanceof CompletionException ? failure.getCause() : failure;
  }
}
