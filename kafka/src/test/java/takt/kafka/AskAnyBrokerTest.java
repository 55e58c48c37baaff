package takt.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.common.acl.AclOperation;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import takt.testports.ReservedPorts;

/** A call that draws only a silent broker is played by a client that reaches none. */
@Timeout(180)
class AskAnyBrokerTest {
  private final List<String> calls = new ArrayList<>();
  private Admin unlucky;

  @BeforeEach
  void connectToNobody() throws IOException {
    var brief = Map.of("request.timeout.ms", "20", "default.api.timeout.ms", "20");
    unlucky = new KafkaConnection("127.0.0.1:" + ReservedPorts.take(), brief).admin();
  }

  @AfterEach
  void close() {
    unlucky.close(Duration.ZERO);
  }

  @Test
  void everyCallOfASubmitIsMadeAgainAfterATimeout() {
    // On a crowded machine the broker may really be silent for a while.
    for (int tries = 1; ; tries++) {
      calls.clear();
      Topics topics = timingOut(() -> calls.size() % 2 == 1, SharedBroker.ADMIN);
      String topic = SharedBroker.newName();
      try {
        assertThat(topics.createIfMissing(topic, 2, Map.of()).partitions()).hasSize(2);
        assertThat(topics.settings(topic)).containsEntry("flush.messages", "1");
        assertThat(topics.lacking(topic, Set.of(AclOperation.READ))).isEmpty();
        assertThat(topics.brokers()).hasSize(1);
        assertThat(topics.groups()).doesNotHaveDuplicates();
        return;
      } catch (IOException e) {
        assertThat(tries).as(e.toString()).isLessThan(5);
      }
    }
  }

  @Test
  void butNotIfNoBrokerAnswers() {
    assertThatIOException()
        .isThrownBy(() -> timingOut(() -> true, unlucky).exists("a"))
        .withMessageContaining("cannot list the topics");
    assertThat(calls).containsExactly("listTopics");
  }

  @Test
  void norForEver() {
    assertThatIOException()
        .isThrownBy(() -> timingOut(() -> true, SharedBroker.ADMIN).exists("a"))
        .withMessageContaining("TimeoutException");
    assertThat(calls).hasSizeLessThanOrEqualTo(4);
  }

  /** The other client gets the other calls, and each question whether any broker answers. */
  private Topics timingOut(BooleanSupplier timesOut, Admin other) {
    InvocationHandler handler =
        (proxy, method, arguments) -> {
          if (arguments != null && arguments[0] instanceof DescribeClusterOptions) {
            return method.invoke(other, arguments);
          }
          calls.add(method.getName());
          return method.invoke(timesOut.getAsBoolean() ? unlucky : other, arguments);
        };
    Class<?>[] types = {Admin.class};
    var admin = (Admin) Proxy.newProxyInstance(Admin.class.getClassLoader(), types, handler);
    return new Topics(SharedBroker.TOPICS.connection(), admin);
  }
}
