package takt.kafka;

import java.util.Locale;
import takt.connectors.format.Format;

/**
 * What decides which code a pinned source or sink runs. It has neither the topic nor its brokers
 * nor a login, so a rehearsal that is made from it cannot reach them.
 *
 * @param options as they follow others in an address, each after its {@code &}
 * @param partitions those of a live source, and otherwise 0
 * @param isPlain whether it needs neither a registry nor a decoder of the user's
 */
public record Likeness(
    Format format, String options, boolean usesTls, int partitions, boolean isPlain) {
  public Likeness(
      KafkaConnection connection, String format, String options, int partitions, String decoder) {
    this(
        Format.named(format),
        options,
        connection
            .settings()
            .getOrDefault("security.protocol", "")
            .toUpperCase(Locale.ROOT)
            .contains("SSL"),
        partitions,
        decoder.isEmpty() && !Format.named(format).isFramed());
  }
}
