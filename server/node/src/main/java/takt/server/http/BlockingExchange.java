package takt.server.http;

import com.sun.net.httpserver.Headers;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.net.URI;
import java.net.URISyntaxException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A request whose handler has a thread, and reads and writes with streams that block. An interrupt
 * of a stream's wait ends the connection.
 */
final class BlockingExchange implements Connection.Receiver {
  private static final Logger LOG = LoggerFactory.getLogger(BlockingExchange.class);

  /** No more of the body is read from the client while the handler has this much to read. */
  private static final int UNREAD_BYTES = 128 << 10;

  /** One write of this size is on its way while the handler makes the next. */
  private static final int WRITE_BYTES = 64 << 10;

  /** Answers a request. If it throws, the connection is cut. */
  interface Handler {
    void handle(BlockingExchange exchange) throws IOException;
  }

  private final Connection connection;
  private final Channel channel;
  private final HttpRequest head;
  private final URI uri;
  private final Headers requestHeaders = new Headers();
  private final Headers responseHeaders = new Headers();
  private final RequestBody requestBody = new RequestBody();
  private InputStream in = requestBody;
  private final OutputStream out = new BufferedOutputStream(new ResponseBody());
  private ChannelFuture lastWrite;
  private int status = -1;
  private ByteBudget.Share.@Nullable Lease room;

  BlockingExchange(Connection connection, HttpRequest head) throws URISyntaxException {
    this.connection = connection;
    this.head = head;
    channel = connection.channel;
    lastWrite = channel.newSucceededFuture();
    uri = new URI(head.uri());
    head.headers().forEach(header -> requestHeaders.add(header.getKey(), header.getValue()));
  }

  /** An answer that the handler breaks off is cut, so that it does not look whole. */
  void serve(Handler handler) {
    boolean isDone = false;
    try {
      handler.handle(this);
      finish();
      isDone = true;
    } catch (IOException e) {
      LOG.debug("{} {} has broken off: {}", head.method(), uri.getRawPath(), e.toString());
    } finally {
      if (!isDone) {
        connection.cut();
      }
    }
  }

  @Override
  public void receive(ByteBuf body, boolean isLast) {
    requestBody.add(body, isLast);
  }

  @Override
  public int bufferedBytes() {
    return requestBody.capacityBytes();
  }

  @Override
  public boolean isFull() {
    return requestBody.available() >= UNREAD_BYTES;
  }

  @Override
  public void broken() {
    requestBody.breakOff();
  }

  /** A length of 0 stands for an unknown one, and -1 for no body. */
  void sendResponseHeaders(int code, long length) {
    status = code;
    HttpResponse answer =
        new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(code));
    responseHeaders.forEach(answer.headers()::add);
    if (length == 0) {
      HttpUtil.setTransferEncodingChunked(answer, true);
    } else if (!head.method().equals(HttpMethod.HEAD)) {
      HttpUtil.setContentLength(answer, Math.max(0, length));
    }
    if (!Connection.mayStayOpen(head)) {
      HttpUtil.setKeepAlive(answer, false);
    }
    var unused = length == 0 ? channel.writeAndFlush(answer) : channel.write(answer);
  }

  private void finish() throws IOException {
    if (status < 0) {
      throw new IOException("there is no answer");
    }
    out.flush();
    boolean mayStayOpen = !"close".equals(responseHeaders.getFirst("Connection"));
    var unused =
        channel
            .writeAndFlush(LastHttpContent.EMPTY_LAST_CONTENT)
            .addListener(sent -> connection.answered(mayStayOpen));
  }

  Headers getRequestHeaders() {
    return requestHeaders;
  }

  Headers getResponseHeaders() {
    return responseHeaders;
  }

  URI getRequestURI() {
    return uri;
  }

  String getRequestMethod() {
    return head.method().name();
  }

  String getProtocol() {
    return head.protocolVersion().text();
  }

  InputStream getRequestBody() {
    return in;
  }

  OutputStream getResponseBody() {
    return out;
  }

  int getResponseCode() {
    return status;
  }

  /** Tells of the memory that the handler holds while it sends. */
  void holds(ByteBudget.Share.Lease lease) {
    room = lease;
  }

  /** Puts back the start of the body. */
  void unread(byte[] start) {
    in = new SequenceInputStream(new ByteArrayInputStream(start), in);
  }

  private InterruptedIOException interrupted() {
    Thread.currentThread().interrupt();
    connection.cut();
    return new InterruptedIOException("the client took too long");
  }

  private final class RequestBody extends InputStream {
    /** One buffer, since a body may come in chunks of a byte. */
    private final ByteBuf unread = Unpooled.buffer(0);

    private boolean isWhole;
    private boolean isBroken;

    synchronized int capacityBytes() {
      return unread.capacity();
    }

    synchronized void add(ByteBuf part, boolean isLast) {
      unread.discardSomeReadBytes().writeBytes(part, part.readerIndex(), part.readableBytes());
      isWhole = isLast;
      notifyAll();
    }

    synchronized void breakOff() {
      isBroken = true;
      notifyAll();
    }

    @Override
    public synchronized int available() {
      return unread.readableBytes();
    }

    @Override
    public int read() throws IOException {
      byte[] one = new byte[1];
      return read(one, 0, 1) < 0 ? -1 : one[0] & 0xff;
    }

    @Override
    public synchronized int read(byte[] into, int start, int most) throws IOException {
      while (most > 0 && !unread.isReadable() && !isWhole) {
        if (isBroken) {
          throw new IOException("the connection has ended before the request's body");
        }
        try {
          wait();
        } catch (InterruptedException e) {
          throw interrupted();
        }
      }
      if (!unread.isReadable()) {
        return most > 0 ? -1 : 0;
      }
      int count = Math.min(most, available());
      unread.readBytes(into, start, count);
      if (available() < UNREAD_BYTES && available() + count >= UNREAD_BYTES) {
        channel.eventLoop().execute(connection::serve);
      }
      return count;
    }
  }

  private final class ResponseBody extends OutputStream {
    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int start, int count) throws IOException {
      try {
        for (int done = 0; done < count; done += WRITE_BYTES) {
          if (!lastWrite.await().isSuccess()) {
            throw new IOException("the connection has ended", lastWrite.cause());
          }
          ByteBuf part =
              Unpooled.copiedBuffer(bytes, start + done, Math.min(WRITE_BYTES, count - done));
          HttpContent content = new DefaultHttpContent(part);
          lastWrite =
              room == null ? channel.writeAndFlush(content) : connection.send(content, room);
        }
      } catch (InterruptedException e) {
        throw interrupted();
      }
    }
  }
}
