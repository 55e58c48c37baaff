package takt.kafka;

import java.io.Closeable;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import takt.testsupport.ReservedPorts;

/** A call that meets only a silent broker is played by a client that reaches none. */
public final class UnluckyClient implements Closeable {
  /** The names of the admin's methods that have been called. */
  final List<String> calls = new ArrayList<>();

  private final Admin unlucky;

  public UnluckyClient() throws IOException {
    var brief = Map.of("request.timeout.ms", "20", "default.api.timeout.ms", "20");
    unlucky = new KafkaConnection("127.0.0.1:" + ReservedPorts.take(), brief).admin();
  }

  /** Each call times out at its first try. */
  public Topics everyOtherCall() {
    return timingOut(call -> call % 2 == 1, SharedBroker.ADMIN);
  }

  Topics everyCall() {
    return timingOut(call -> true, SharedBroker.ADMIN);
  }

  Topics withoutAnyBroker() {
    return timingOut(call -> true, unlucky);
  }

  /** The other client gets the other calls, and each question whether any broker answers. */
  private Topics timingOut(IntPredicate timesOut, Admin other) {
    calls.clear();
    InvocationHandler handler =
        (proxy, method, arguments) -> {
          if (arguments != null && arguments[0] instanceof DescribeClusterOptions) {
            return method.invoke(other, arguments);
          }
          calls.add(method.getName());
          return method.invoke(timesOut.test(calls.size()) ? unlucky : other, arguments);
        };
    Class<?>[] types = {Admin.class};
    var admin = (Admin) Proxy.newProxyInstance(Admin.class.getClassLoader(), types, handler);
    return new Topics(SharedBroker.TOPICS.connection(), admin);
  }

  @Override
  public void close() {
    unlucky.close(Duration.ZERO);
  }
}
