package takt.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.concurrent.Future;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import takt.client.Api;
import takt.client.Json;
import takt.client.NoRoomException;
import takt.client.Room;

/**
 * A request with a small body, which takes no thread while it waits. Any thread may answer it, and
 * only the first answer counts.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A write that fails closes the channel.
public final class Call implements Connection.Receiver {
  /** More must not wait at once, so that there are connections left to refuse the others on. */
  public static final int MAX_WAITING = WebServer.MAX_CONNECTIONS / 10 * 8;

  private static final int MAX_BODY_BYTES = 1 << 20;

  /** What a proxy may send before the path. */
  private static final Pattern ORIGIN = Pattern.compile("^(?:[a-zA-Z]+:)?//[^/]*");

  /** A buffer that doubles, and the copy that the handler gets. */
  private static final int COPIES_OF_A_BODY = 3;

  /** The text, its UTF-8, and the socket's copy of that. */
  private static final int COPIES_OF_AN_ANSWER = 4;

  /** Gets a call once its body has come. It must not block, and may throw {@link HttpError}. */
  public interface Handler {
    void handle(Call call, byte[] body);

    /** Hears of each answer, and how long after the call's headers it was given. */
    default void answered(int status, long tookNanos) {}
  }

  private final Connection connection;
  private final HttpRequest head;
  private final Handler handler;
  private final long sinceNanos = System.nanoTime();
  private ByteArrayOutputStream arrived = new ByteArrayOutputStream(0);
  private final ByteBudget.Share.Lease bodyRoom;
  private @Nullable Future<?> timer;
  private Runnable onAnswer = () -> {};
  private boolean isAnswered;

  Call(Connection connection, HttpRequest head, Handler handler) {
    this.connection = connection;
    this.head = head;
    this.handler = handler;
    bodyRoom = connection.server.ofCalls.lease();
  }

  /** As it was sent, without its query. */
  public String path() {
    return pathOf(head);
  }

  /** Throws {@link HttpError} if it has another parameter than these. */
  public Query query(List<String> known) {
    int mark = head.uri().indexOf('?');
    return new Query(mark < 0 ? null : head.uri().substring(mark + 1), known);
  }

  public Optional<String> header(String name) {
    return Optional.ofNullable(head.headers().get(name));
  }

  /** For the handler's own thread: sets the answer in case none comes, and what follows any. */
  public void await(long limitMs, Supplier<HttpError> otherwise, Runnable answered) {
    onAnswer = answered;
    timer =
        connection
            .channel
            .eventLoop()
            .schedule(() -> refuse(otherwise.get()), limitMs, TimeUnit.MILLISECONDS);
  }

  /** A room for the handler, which must give back all that it reserves. It never waits. */
  public Room newRoom() {
    return connection.server.ofCalls.lease();
  }

  /**
   * Answers with 200. The answer has its room until the client has taken it.
   *
   * @throws NoRoomException and then it has not answered
   */
  public void reply(String json, Map<String, Long> headers) {
    ByteBudget.Share.Lease room = connection.server.ofCalls.lease();
    room.reserve((long) COPIES_OF_AN_ANSWER * ByteBufUtil.utf8Bytes(json));
    onItsThread(
        () -> {
          FullHttpResponse answer = answerOf(200, json);
          headers.forEach(answer.headers()::add);
          return answer;
        },
        room);
  }

  public void refuse(HttpError error) {
    onItsThread(() -> answerOf(error), connection.server.ofCalls.lease());
  }

  static String pathOf(HttpRequest head) {
    int mark = head.uri().indexOf('?');
    String target = mark < 0 ? head.uri() : head.uri().substring(0, mark);
    return ORIGIN.matcher(target).replaceFirst("");
  }

  static FullHttpResponse answerOf(HttpError error) {
    FullHttpResponse answer =
        answerOf(error.status(), Json.text(new Api.Problem(String.valueOf(error.getMessage()))));
    if (error.status() == 429 || error.status() == 503) {
      answer.headers().add("Retry-After", "1");
    }
    return answer;
  }

  private static FullHttpResponse answerOf(int status, String json) {
    byte[] body = (json + "\n").getBytes(UTF_8);
    FullHttpResponse answer =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(status), Unpooled.wrappedBuffer(body));
    answer.headers().add("Content-Type", "application/json").addInt("Content-Length", body.length);
    return answer;
  }

  void begin() {
    if (HttpUtil.getContentLength(head, 0L) > MAX_BODY_BYTES) {
      refuse(Request.tooLong(MAX_BODY_BYTES));
    }
  }

  @Override
  public void receive(ByteBuf part, boolean isLast) {
    if (arrived.size() + part.readableBytes() > MAX_BODY_BYTES) {
      refuse(Request.tooLong(MAX_BODY_BYTES));
      return;
    }
    try {
      bodyRoom.reserve((long) COPIES_OF_A_BODY * part.readableBytes());
      arrived.writeBytes(ByteBufUtil.getBytes(part));
      if (isLast) {
        byte[] body = arrived.toByteArray();
        dropBody();
        handler.handle(this, body);
      }
    } catch (HttpError e) {
      refuse(e);
    } catch (NoRoomException e) {
      refuse(HttpError.ofInput(e));
    }
  }

  @Override
  public void broken() {
    dropBody();
  }

  private void dropBody() {
    if (arrived.size() > 0) {
      bodyRoom.close();
      arrived = new ByteArrayOutputStream(0);
    }
  }

  private void onItsThread(Supplier<FullHttpResponse> answer, ByteBudget.Share.Lease room) {
    if (!connection.channel.eventLoop().inEventLoop()) {
      try {
        connection.channel.eventLoop().execute(() -> onItsThread(answer, room));
      } catch (RejectedExecutionException closed) {
        return; // The connection has ended with the server.
      }
    } else if (isAnswered) {
      room.close();
    } else {
      isAnswered = true;
      dropBody();
      if (timer != null) {
        timer.cancel(false);
      }
      onAnswer.run();
      FullHttpResponse made = answer.get();
      handler.answered(made.status().code(), System.nanoTime() - sinceNanos);
      boolean staysOpen = Connection.mayStayOpen(head) && !connection.server.isCrowded();
      HttpUtil.setKeepAlive(made, staysOpen);
      connection.send(made, room).addListener(sent -> room.close());
      connection.answered(staysOpen);
    }
  }
}
