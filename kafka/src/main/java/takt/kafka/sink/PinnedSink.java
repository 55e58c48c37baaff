package takt.kafka.sink;

import java.io.IOException;
import java.util.List;
import takt.connectors.Pins;
import takt.kafka.Connection;

/**
 * All that is fixed about a job's sink when it is submitted.
 *
 * @param topics one for each of the job's outputs, in their order
 * @param markers the topic that lists whole batches
 * @param progress the topic in which shards store how far they are
 * @param progressId tells that topic from a later one of the same name
 */
record PinnedSink(
    Connection connection,
    List<String> topics,
    String markers,
    String progress,
    String progressId,
    String format,
    int shards) {
  private static final int VERSION = 1;

  static PinnedSink read(String pinned) throws IOException {
    return Pins.read(pinned, VERSION, PinnedSink.class);
  }

  String write() throws IOException {
    return Pins.write(VERSION, this);
  }
}
