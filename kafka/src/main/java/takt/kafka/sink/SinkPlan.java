package takt.kafka.sink;

import java.io.IOException;
import java.util.List;
import takt.connectors.Pins;

/**
 * What decides where each of a job's rows goes. It is made when publishing first starts, and never
 * changes. The logs are the topics' partitions, in order.
 *
 * @param producerId the job's for life, with epoch 0, since a new epoch would start at sequence 0
 * @param topics one for each output, and then the one that lists whole batches
 * @param oldShards the first batch that each shard of version 1 had not published
 */
record SinkPlan(long producerId, List<Topic> topics, List<Long> oldShards) {
  private static final int VERSION = 1;

  record Topic(String name, int partitions, int maxBatchBytes, String compression) {}

  static SinkPlan read(String text) throws IOException {
    return Pins.read(text, VERSION, SinkPlan.class);
  }

  String write() throws IOException {
    return Pins.write(VERSION, this);
  }
}
