package takt.kafka.sink;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.stream.StreamSupport;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.ApiVersionsResponse;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.utils.Utils;
import takt.kafka.KafkaConnection;
import takt.kafka.SharedBroker;

/** Stands before the shared broker, and makes it act as one of another make or version. */
final class OtherBroker implements AutoCloseable {
  /** What it does with a producer's sequences. */
  enum Rule {
    AS_USUAL,
    /** Kafka 4.5's: a partition that has never had a record takes no other. */
    ZERO_FIRST,
    IGNORED
  }

  private static final String HOST = "127.0.0.1";
  private static final String OUR_CLUSTER = "takt1-";
  private static final String OTHER_CLUSTER = "other-";
  private static final int REAL_PORT =
      Integer.parseInt(SharedBroker.BOOTSTRAP.substring(HOST.length() + 1));

  private final ServerSocket server = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final Rule rule;
  private final Map<ApiKeys, Integer> newest;

  /**
   * @param newest the last version that it offers of a request; -1 for none
   */
  OtherBroker(Rule rule, Map<ApiKeys, Integer> newest) throws IOException {
    this.rule = rule;
    this.newest = newest;
    KafkaConnection.daemon("other-broker", this::accept).start();
  }

  String address(String topic) {
    return "kafka://%s:%d/%s?accept=replication.factor,min.insync.replicas&format=csv"
        .formatted(HOST, server.getLocalPort(), topic);
  }

  @Override
  public void close() throws IOException {
    server.close();
  }

  private void accept() {
    try {
      while (true) {
        Socket client = server.accept();
        KafkaConnection.daemon("other-broker", () -> serve(client)).start();
      }
    } catch (IOException closed) {
      // The test has ended.
    }
  }

  private void serve(Socket client) {
    try (client;
        Socket broker = new Socket(InetAddress.getLoopbackAddress(), REAL_PORT)) {
      while (true) {
        write(client, answer(read(client), broker));
      }
    } catch (IOException closed) {
      // The client has left.
    }
  }

  private ByteBuffer answer(ByteBuffer request, Socket broker) throws IOException {
    ByteBuffer body = request.duplicate();
    RequestHeader header = RequestHeader.parse(body);
    ByteBuffer passed = replaced(request, OTHER_CLUSTER, OUR_CLUSTER);
    if (header.apiKey() == ApiKeys.PRODUCE) {
      var produce = ProduceRequest.parse(new ByteBufferAccessor(body), header.apiVersion());
      if (rule == Rule.ZERO_FIRST && beginsAboveZero(produce)) {
        var error = Errors.OUT_OF_ORDER_SEQUENCE_NUMBER.exception();
        return bytesOf(produce.getErrorResponse(0, error), header);
      }
      passed = rule == Rule.IGNORED ? withoutSequences(produce, header) : request;
    }
    write(broker, passed);
    ByteBuffer answer = read(broker);
    return switch (header.apiKey()) {
      case API_VERSIONS -> withOwnVersions(answer, header);
      case METADATA, DESCRIBE_CLUSTER, FIND_COORDINATOR -> withOwnNames(answer);
      default -> answer;
    };
  }

  private static boolean beginsAboveZero(ProduceRequest produce) throws IOException {
    var topic = produce.data().topicData().iterator().next();
    for (var write : topic.partitionData()) {
      if (((MemoryRecords) write.records()).firstBatch().baseSequence() > 0) {
        var ends =
            SharedBroker.TOPICS.offsets(topic.name(), write.index() + 1, OffsetSpec.latest());
        if (ends.get(write.index()).offset() == 0) {
          return true;
        }
      }
    }
    return false;
  }

  private static ByteBuffer withoutSequences(ProduceRequest produce, RequestHeader header) {
    for (var write : produce.data().topicData().iterator().next().partitionData()) {
      SimpleRecord[] records =
          StreamSupport.stream(((MemoryRecords) write.records()).records().spliterator(), false)
              .map(SimpleRecord::new)
              .toArray(SimpleRecord[]::new);
      write.setRecords(MemoryRecords.withRecords(Compression.NONE, records));
    }
    return produce.serializeWithHeader(header);
  }

  private ByteBuffer withOwnVersions(ByteBuffer answer, RequestHeader header) {
    var versions = (ApiVersionsResponse) AbstractResponse.parseResponse(answer, header);
    newest.forEach(
        (key, last) -> {
          if (last < 0) {
            versions.data().apiKeys().remove(versions.apiVersion(key.id));
          } else {
            versions.apiVersion(key.id).setMaxVersion(last.shortValue());
          }
        });
    return bytesOf(versions, header);
  }

  /** Clients then come back here, and do not take the cluster for one of Takt's. */
  private ByteBuffer withOwnNames(ByteBuffer answer) {
    return replaced(
        replaced(answer, HOST + spelled(REAL_PORT), HOST + spelled(server.getLocalPort())),
        OUR_CLUSTER,
        OTHER_CLUSTER);
  }

  private static ByteBuffer replaced(ByteBuffer bytes, String old, String next) {
    String text = new String(Utils.toArray(bytes), ISO_8859_1);
    return ByteBuffer.wrap(text.replace(old, next).getBytes(ISO_8859_1));
  }

  private static String spelled(int port) {
    return new String(ByteBuffer.allocate(Integer.BYTES).putInt(port).array(), ISO_8859_1);
  }

  private static ByteBuffer bytesOf(AbstractResponse answer, RequestHeader asked) {
    var header = asked.toResponseHeader();
    return RequestUtils.serialize(
        header.data(), header.headerVersion(), answer.data(), asked.apiVersion());
  }

  private static ByteBuffer read(Socket from) throws IOException {
    DataInputStream in = new DataInputStream(from.getInputStream());
    return ByteBuffer.wrap(in.readNBytes(in.readInt()));
  }

  private static void write(Socket to, ByteBuffer body) throws IOException {
    ByteBuffer frame = ByteBuffer.allocate(Integer.BYTES + body.remaining());
    to.getOutputStream().write(frame.putInt(body.remaining()).put(body).array());
  }
}
