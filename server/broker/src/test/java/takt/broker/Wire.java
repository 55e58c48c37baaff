package takt.broker;

import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.utils.Utils;

/** One connection to a broker, which sends just what a test says. */
final class Wire implements Closeable {
  private final Socket socket;

  Wire(Ensemble.Member broker) throws IOException {
    socket = new Socket(broker.host(), broker.clientPort());
  }

  /** Sends what a client library sends first. */
  void greet(String software) throws IOException {
    var data =
        new ApiVersionsRequestData().setClientSoftwareName(software).setClientSoftwareVersion("2");
    ask(new ApiVersionsRequest(data, (short) 3));
  }

  AbstractResponse ask(AbstractRequest request) throws IOException {
    var header = new RequestHeader(request.apiKey(), request.version(), "test", 0);
    byte[] bytes = Utils.toArray(request.serializeWithHeader(header));
    var out = new DataOutputStream(socket.getOutputStream());
    out.writeInt(bytes.length);
    out.write(bytes);
    var in = new DataInputStream(socket.getInputStream());
    byte[] answer = new byte[in.readInt()];
    in.readFully(answer);
    return AbstractResponse.parseResponse(ByteBuffer.wrap(answer), header);
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
