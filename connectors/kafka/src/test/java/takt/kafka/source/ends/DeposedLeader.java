package takt.kafka.source.ends;

import java.io.IOException;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import takt.kafka.KafkaConnection;
import takt.kafka.source.FakeBrokers;

/** Brokers of which the first goes on leading an empty partition, whatever the others have done. */
public final class DeposedLeader extends FakeBrokers {
  public final KafkaConnection connection = start(0);
  private volatile int othersEpoch = 1;

  public DeposedLeader() throws IOException {}

  @Override
  public String topic() {
    return "out._claims";
  }

  /** The others elect the second. */
  public void depose() {
    othersEpoch = 2;
  }

  @Override
  public int epoch(int id) {
    return id == 0 ? 1 : othersEpoch;
  }

  /** The second has taken a record. */
  @Override
  public ListOffsetsPartitionResponse end(int id, int epoch, boolean ofLog) {
    return new ListOffsetsPartitionResponse().setOffset(id == 0 ? 0 : 1);
  }

  @Override
  public PartitionData fetch(int id, FetchPartition asked) {
    throw new AssertionError("broker " + id + " was asked for records");
  }
}
