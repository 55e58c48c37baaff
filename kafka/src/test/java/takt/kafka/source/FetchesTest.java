package takt.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiMessageType.ListenerType;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.FetchableTopicResponse;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.ApiVersionsResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.requests.ResponseHeader;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import takt.api.connector.InputLostException;
import takt.kafka.BrokerRequests;
import takt.kafka.KafkaConnection;

/** Reads a partition of which three fake brokers each have a copy. Broker 0 leads it. */
class FetchesTest {
  private static final String TOPIC = "input";
  private static final Uuid ID = new Uuid(7, 7);
  private static final List<Integer> COPIES = List.of(0, 1, 2);
  private static final long OFFSET = 5;
  private static final Errors LACKS = Errors.OFFSET_OUT_OF_RANGE;

  @Test
  void oneStaleBrokersWordDoesNotFailTheJob() throws Exception {
    try (Brokers brokers = new Brokers(LACKS, Errors.NONE, Errors.NONE)) {
      assertThat(brokers.read()).containsExactly(OFFSET, OFFSET + 1);
      assertThat(brokers.asked).contains(0);
    }
  }

  @Test
  void theOnlyCopyThatHasTheOffsetIsFound() throws Exception {
    try (Brokers brokers = new Brokers(LACKS, LACKS, Errors.NONE)) {
      assertThat(brokers.read()).containsExactly(OFFSET, OFFSET + 1);
      assertThat(brokers.asked).containsAll(COPIES);
    }
  }

  @Test
  void aCopyThatCannotAnswerYetIsWaitedFor() throws Exception {
    for (Errors error : List.of(Errors.NOT_LEADER_OR_FOLLOWER, Errors.KAFKA_STORAGE_ERROR)) {
      try (Brokers brokers = new Brokers(LACKS, LACKS, error)) {
        assertThat(brokers.read()).containsExactly(OFFSET, OFFSET + 1);
      }
    }
  }

  @Test
  void anOffsetThatEveryCopyLacksFailsTheJobAndIsNamed() throws Exception {
    try (Brokers brokers = new Brokers(LACKS, LACKS, LACKS)) {
      assertThatThrownBy(brokers::read)
          .isInstanceOf(InputLostException.class)
          .hasMessageContainingAll(
              "partition 0 at 5",
              "the copy on broker 0 does not hold offset 5",
              "the copy on broker 1 does not hold offset 5",
              "the copy on broker 2 does not hold offset 5");
    }
  }

  @Test
  void aCopyInSyncIsReadIfTheLeaderIsOutOfReach() throws Exception {
    try (Brokers brokers = new Brokers(Errors.NONE, Errors.NONE, Errors.NONE)) {
      brokers.servers.get(0).close();
      assertThat(brokers.read()).containsExactly(OFFSET, OFFSET + 1);
    }
  }

  /** Like {@link InputTopic}, it takes a flaw in every copy for lost input. */
  private static final class Input implements Fetches.Subject {
    @Override
    public Uuid id() {
      return ID;
    }

    @Override
    public void doubted() {}

    @Override
    public IOException unreadable(int partition, long offset, String flaws) {
      return new InputLostException("partition %d at %d: %s".formatted(partition, offset, flaws));
    }
  }

  private static final class Brokers implements Closeable {
    /** The brokers that have had a fetch. */
    final Set<Integer> asked = ConcurrentHashMap.newKeySet();

    private final List<ServerSocket> servers = new ArrayList<>();
    private final List<Errors> errors;

    /** Takes each broker's answer. One that lacks the offset always does; other errors pass. */
    Brokers(Errors... errors) throws IOException {
      this.errors = Arrays.asList(errors);
      while (servers.size() < COPIES.size()) {
        servers.add(new ServerSocket(0, 0, InetAddress.getLoopbackAddress()));
      }
      COPIES.forEach(id -> KafkaConnection.daemon("broker-" + id, () -> accept(id)).start());
    }

    List<Long> read() throws IOException {
      var connection = new KafkaConnection("127.0.0.1:" + servers.get(1).getLocalPort(), Map.of());
      try (BrokerRequests wire = new BrokerRequests(connection, TOPIC)) {
        Cursor cursor = new Cursor(0, OFFSET, false, Fetches.limitBytes(1));
        Fetches fetches = new Fetches(wire, new Input(), System::currentTimeMillis);
        return fetches.awaitMore(cursor).stream().map(TopicRecord::offset).toList();
      }
    }

    @Override
    public void close() throws IOException {
      for (ServerSocket server : servers) {
        server.close();
      }
    }

    private void accept(int id) {
      try {
        while (true) {
          Socket socket = servers.get(id).accept();
          KafkaConnection.daemon("broker-" + id, () -> serve(id, socket)).start();
        }
      } catch (IOException closed) {
        // The test is over.
      }
    }

    private void serve(int id, Socket socket) {
      try (socket) {
        socket.setTcpNoDelay(true);
        var in = new DataInputStream(socket.getInputStream());
        var out = new DataOutputStream(socket.getOutputStream());
        while (true) {
          RequestHeader request = RequestHeader.parse(ByteBuffer.wrap(in.readNBytes(in.readInt())));
          ResponseHeader header = request.toResponseHeader();
          ByteBuffer bytes =
              RequestUtils.serialize(
                  header.data(), header.headerVersion(), answer(id, request), request.apiVersion());
          out.writeInt(bytes.remaining());
          out.write(Utils.toArray(bytes));
        }
      } catch (IOException closed) {
        // The reader has hung up.
      }
    }

    private ApiMessage answer(int id, RequestHeader request) {
      return switch (request.apiKey()) {
        case API_VERSIONS ->
            new ApiVersionsResponseData()
                .setApiKeys(ApiVersionsResponse.filterApis(ListenerType.BROKER, true, false));
        case METADATA -> metadata();
        case FETCH -> fetch(id);
        default -> throw new AssertionError(request);
      };
    }

    private MetadataResponseData metadata() {
      var data = new MetadataResponseData().setClusterId("fake");
      for (int id : COPIES) {
        int port = servers.get(id).getLocalPort();
        data.brokers()
            .add(new MetadataResponseBroker().setNodeId(id).setHost("127.0.0.1").setPort(port));
      }
      var partition =
          new MetadataResponsePartition()
              .setLeaderId(0)
              .setLeaderEpoch(1)
              .setReplicaNodes(COPIES)
              .setIsrNodes(COPIES);
      var topic = new MetadataResponseTopic().setName(TOPIC).setTopicId(ID);
      data.topics().add(topic.setPartitions(List.of(partition)));
      return data;
    }

    private FetchResponseData fetch(int id) {
      boolean first = asked.add(id);
      PartitionData part = new PartitionData().setRecords(MemoryRecords.EMPTY);
      Errors error = errors.get(id);
      if (error == LACKS || (first && error != Errors.NONE)) {
        part.setErrorCode(error.code());
      } else {
        SimpleRecord record = new SimpleRecord(0, new byte[1]);
        part.setLogStartOffset(OFFSET)
            .setLastStableOffset(OFFSET + 2)
            .setRecords(MemoryRecords.withRecords(OFFSET, Compression.NONE, record, record));
      }
      var topic = new FetchableTopicResponse().setTopicId(ID).setPartitions(List.of(part));
      return new FetchResponseData().setResponses(List.of(topic));
    }
  }
}
