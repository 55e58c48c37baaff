package takt.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.function.Function;
import java.util.function.Supplier;
import takt.client.Json;
import takt.client.Room;

/**
 * Answers with a text about the whole cluster. That grows with the jobs and the workers, so the
 * last answer's size tells how much memory to reserve for making the next.
 */
final class Survey implements HttpRoutes.Handler {
  /** For the records that a text is made from, and its copies. */
  private static final int BYTES_A_BYTE = 16;

  /** So many may be made at once while the size is unknown. */
  private static final int AT_FIRST = 16;

  private final String contentType;
  private final Function<Room, String> text;
  private volatile long lastBytes = -1;

  Survey(String contentType, Function<Room, String> text) {
    this.contentType = contentType;
    this.text = text;
  }

  static Survey asJson(Supplier<Object> value) {
    return new Survey(Request.JSON, room -> Json.text(value.get()) + "\n");
  }

  @Override
  public void handle(Request request) throws IOException {
    long mostBytes = request.mostRoomBytes();
    Room.Part room = request.room().part();
    room.resize(
        lastBytes < 0 ? mostBytes / AT_FIRST : Math.min(mostBytes / 2, BYTES_A_BYTE * lastBytes));
    byte[] body = text.apply(request.room()).getBytes(UTF_8);
    lastBytes = body.length;
    room.resize(body.length);
    request.reply(200, contentType, body);
  }
}
