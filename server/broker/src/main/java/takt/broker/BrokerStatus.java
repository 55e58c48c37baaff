package takt.broker;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;

/**
 * What a broker says of itself.
 *
 * @param clusterId empty while its folder names none
 * @param settled whether it knows that this id is its cluster's; see {@link ClusterIdChoice}
 * @param serving whether it serves clients
 * @param leaving whether it means to stop Kafka for a repair; see {@link RepairTurn}
 */
record BrokerStatus(
    int index, String clusterId, boolean settled, boolean serving, boolean leaving) {
  /** For a broker that does not serve. */
  BrokerStatus(int index, String clusterId, boolean settled) {
    this(index, clusterId, settled, false, false);
  }

  BrokerStatus with(boolean serves, boolean leaves) {
    return new BrokerStatus(index, clusterId, settled, serves, leaves);
  }

  void write(DataOutputStream out) throws IOException {
    out.writeInt(index);
    out.writeUTF(clusterId);
    out.writeBoolean(settled);
    out.writeBoolean(serving);
    out.writeBoolean(leaving);
  }

  static BrokerStatus read(DataInputStream in) throws IOException {
    return new BrokerStatus(
        in.readInt(), in.readUTF(), in.readBoolean(), in.readBoolean(), in.readBoolean());
  }
}
