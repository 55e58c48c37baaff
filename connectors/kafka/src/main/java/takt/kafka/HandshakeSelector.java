package takt.kafka;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.network.ChannelState;
import org.apache.kafka.common.network.NetworkReceive;
import org.apache.kafka.common.network.Selector;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;

/** Ends connections whose handshakes take too long, by a limit that can change. For one thread. */
class HandshakeSelector extends Selector {
  private final long usualMs;
  private final long afterMissMs;
  private final LongSupplier neededMs;
  private final Map<String, Long> begunNanos = new HashMap<>();
  private final Set<String> missed = new HashSet<>();

  HandshakeSelector(ConsumerConfig config, Metrics metrics, LogContext log, LongSupplier neededMs) {
    super(
        NetworkReceive.UNLIMITED,
        config.getLong("connections.max.idle.ms"),
        metrics,
        Time.SYSTEM,
        "wire",
        Map.of(),
        /* metricsPerConnection= */ false,
        ClientUtils.createChannelBuilder(config, Time.SYSTEM, log),
        log);
    usualMs = config.getLong("socket.connection.setup.timeout.ms");
    afterMissMs = Math.max(usualMs, config.getLong("socket.connection.setup.timeout.max.ms"));
    this.neededMs = neededMs;
  }

  @Override
  public void connect(String id, InetSocketAddress address, int sendBytes, int receiveBytes)
      throws IOException {
    super.connect(id, address, sendBytes, receiveBytes);
    begunNanos.put(id, System.nanoTime());
  }

  @Override
  public void poll(long limitMs) throws IOException {
    super.poll(limitMs);
    begunNanos.entrySet().removeIf(each -> hasEnded(each.getKey(), each.getValue()));
  }

  private boolean hasEnded(String id, long sinceNanos) {
    var channel = channel(id);
    if (channel == null || (channel.isConnected() && channel.ready())) {
      missed.remove(id);
      return true;
    }
    long limitMs = Math.max(neededMs.getAsLong(), missed.contains(id) ? afterMissMs : usualMs);
    if ((System.nanoTime() - sinceNanos) / 1_000_000 < limitMs) {
      return false;
    }
    missed.add(id);
    close(id);
    disconnected().put(id, ChannelState.LOCAL_CLOSE);
    return true;
  }
}
