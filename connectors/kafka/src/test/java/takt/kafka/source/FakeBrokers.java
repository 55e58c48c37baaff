package takt.kafka.source;

import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ApiMessageType.ListenerType;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.DescribeClusterResponseData;
import org.apache.kafka.common.message.DescribeClusterResponseData.DescribeClusterBroker;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResourceResult;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResult;
import org.apache.kafka.common.message.DescribeProducersResponseData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.FetchableTopicResponse;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsTopicResponse;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.requests.ApiVersionsResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.requests.ResponseHeader;
import org.apache.kafka.common.utils.Utils;
import takt.kafka.KafkaConnection;

/** Three brokers that each have a copy of a topic's only partition, and answer as a test says. */
public abstract class FakeBrokers implements Closeable {
  public static final String TOPIC = "input";
  public static final Uuid ID = new Uuid(7, 7);
  public static final List<Integer> COPIES = List.of(0, 1, 2);

  public final List<ServerSocket> servers = new ArrayList<>();

  public FakeBrokers() throws IOException {
    while (servers.size() < COPIES.size()) {
      servers.add(new ServerSocket(0, 0, InetAddress.getLoopbackAddress()));
    }
  }

  /** Starts them. Clients first turn to the given one. */
  public KafkaConnection start(int first) {
    COPIES.forEach(id -> KafkaConnection.daemon("broker-" + id, () -> accept(id)).start());
    return new KafkaConnection("127.0.0.1:" + servers.get(first).getLocalPort(), Map.of());
  }

  public String topic() {
    return TOPIC;
  }

  public abstract PartitionData fetch(int id, FetchPartition asked);

  public ListOffsetsPartitionResponse end(int id, int epoch, boolean ofLog) {
    throw new AssertionError("broker " + id + " was asked for its end");
  }

  /** Who stamps the topic's next records. */
  TimestampType timestamps() {
    return TimestampType.CREATE_TIME;
  }

  /** Hears of any request. The broker answers once this returns. */
  void heard(int id) {}

  /** Returns once no append is under way. */
  void lockLog() {}

  /** Hears that a client has hung up. The broker does so too once this returns. */
  void hungUp(int id) {}

  /** Whether the others have found a broker down. They then list it only if asked for such. */
  public boolean isFenced(int id) {
    return false;
  }

  /** How many it lists. */
  int producers() {
    return 0;
  }

  /** The brokers that have a copy. */
  List<Integer> copies() {
    return COPIES;
  }

  /** As a broker sees it. Broker n leads in epoch n + 1. */
  public int epoch(int id) {
    return 1;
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
        byte[] size = in.readNBytes(Integer.BYTES);
        if (size.length < Integer.BYTES) {
          hungUp(id);
          return;
        }
        ByteBuffer body = ByteBuffer.wrap(in.readNBytes(ByteBuffer.wrap(size).getInt()));
        RequestHeader request = RequestHeader.parse(body);
        ResponseHeader header = request.toResponseHeader();
        ByteBuffer bytes =
            RequestUtils.serialize(
                header.data(),
                header.headerVersion(),
                answer(id, request, body),
                request.apiVersion());
        out.writeInt(bytes.remaining());
        out.write(Utils.toArray(bytes));
      }
    } catch (IOException closed) {
      // The reader has hung up.
    }
  }

  private ApiMessage answer(int id, RequestHeader request, ByteBuffer body) {
    heard(id);
    var in = new ByteBufferAccessor(body);
    return switch (request.apiKey()) {
      case API_VERSIONS ->
          new ApiVersionsResponseData()
              .setApiKeys(ApiVersionsResponse.filterApis(ListenerType.BROKER, true, false));
      case METADATA -> metadata(epoch(id));
      case DESCRIBE_CONFIGS -> settings();
      case DESCRIBE_CLUSTER -> allBrokers();
      case DESCRIBE_PRODUCERS -> {
        lockLog();
        var part =
            new DescribeProducersResponseData.PartitionResponse()
                .setActiveProducers(
                    Collections.nCopies(
                        producers(), new DescribeProducersResponseData.ProducerState()));
        var topic = new DescribeProducersResponseData.TopicResponse().setName(topic());
        yield new DescribeProducersResponseData()
            .setTopics(List.of(topic.setPartitions(List.of(part))));
      }
      case FETCH -> {
        var asked = new FetchRequestData(in, request.apiVersion()).topics().get(0).partitions();
        var topic = new FetchableTopicResponse().setTopicId(ID);
        yield new FetchResponseData()
            .setResponses(List.of(topic.setPartitions(List.of(fetch(id, asked.get(0))))));
      }
      case LIST_OFFSETS -> {
        var asked = new ListOffsetsRequestData(in, request.apiVersion());
        int epoch = asked.topics().get(0).partitions().get(0).currentLeaderEpoch();
        var part = end(id, epoch, asked.replicaId() == ListOffsetsRequest.DEBUGGING_REPLICA_ID);
        var topic = new ListOffsetsTopicResponse().setName(topic()).setPartitions(List.of(part));
        yield new ListOffsetsResponseData().setTopics(List.of(topic));
      }
      default -> throw new AssertionError(request);
    };
  }

  private DescribeConfigsResponseData settings() {
    var setting =
        new DescribeConfigsResourceResult().setName(Timestamps.SETTING).setValue(timestamps().name);
    var result = new DescribeConfigsResult().setResourceName(topic()).setConfigs(List.of(setting));
    return new DescribeConfigsResponseData().setResults(List.of(result));
  }

  private DescribeClusterResponseData allBrokers() {
    var data = new DescribeClusterResponseData().setClusterId("fake");
    for (int id : COPIES) {
      var broker = new DescribeClusterBroker().setBrokerId(id).setIsFenced(isFenced(id));
      data.brokers().add(broker.setHost("127.0.0.1").setPort(servers.get(id).getLocalPort()));
    }
    return data;
  }

  private MetadataResponseData metadata(int epoch) {
    var data = new MetadataResponseData().setClusterId("fake");
    List<Integer> up = COPIES.stream().filter(id -> !isFenced(id)).toList();
    for (int id : up) {
      int port = servers.get(id).getLocalPort();
      data.brokers()
          .add(new MetadataResponseBroker().setNodeId(id).setHost("127.0.0.1").setPort(port));
    }
    var partition =
        new MetadataResponsePartition()
            .setLeaderId(epoch - 1)
            .setLeaderEpoch(epoch)
            .setReplicaNodes(copies())
            .setIsrNodes(copies().stream().filter(up::contains).toList());
    var topic = new MetadataResponseTopic().setName(topic()).setTopicId(ID);
    data.topics().add(topic.setPartitions(List.of(partition)));
    return data;
  }
}
