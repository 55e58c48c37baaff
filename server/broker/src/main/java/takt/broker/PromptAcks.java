package takt.broker;

import java.io.IOException;
import java.nio.channels.SocketChannel;
import jdk.net.ExtendedSocketOptions;
import org.apache.kafka.common.network.KafkaChannel;
import org.apache.kafka.common.network.Selector;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has TCP acknowledge the start of a request at once.
 *
 * <p>Linux holds an acknowledgement back for 40 ms, to send it with the answer. A client that uses
 * Nagle's algorithm holds the rest of its request back until the start is acknowledged. librdkafka
 * 2.0 uses it, and under TLS writes each record apart, so nearly every request would take 40 ms.
 */
final class PromptAcks {
  private static final Logger LOG = LoggerFactory.getLogger(PromptAcks.class);

  private PromptAcks() {}

  /** Polls for one of Kafka's network threads. */
  static void poll(Selector selector, long timeoutMs) throws IOException {
    selector.poll(timeoutMs);
    for (KafkaChannel channel : selector.channels()) {
      if (channel.currentReceive() != null
          && channel.selectionKey().channel() instanceof SocketChannel socket
          && socket.supportedOptions().contains(ExtendedSocketOptions.TCP_QUICKACK)) {
        try {
          // The option does not last: it sends what is held back now.
          socket.setOption(ExtendedSocketOptions.TCP_QUICKACK, true);
        } catch (IOException e) {
          LOG.debug("Connection {} has broken, as its next read will show", channel.id(), e);
        }
      }
    }
  }
}
