package takt.base;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class MessageCodecTest {
  enum Kind {
    PLAIN,
    FANCY,
    @Added(Protocol.VERSION + 1)
    UNHEARD_OF
  }

  record Item(int id) {}

  record LaterItem(int id, @Added(3) String name, @Added(4) @Nullable Fence fence) {}

  @Message(tag = 60)
  record Order(List<Item> items, long total) {}

  /** A later build's {@link Order}. One process cannot have both under one tag. */
  @Message(tag = 61)
  record LaterOrder(
      List<LaterItem> items, long total, @Added(3) Kind kind, @Added(3) ByteBuf payload) {}

  @Message(tag = 60)
  record Usurper() {}

  private static final Order ORDER = new Order(List.of(new Item(1), new Item(2)), 64);

  @Test
  void theBytesAreFixed() {
    assertThat(HexFormat.of().formatHex(MessageCodec.encode(ORDER)))
        .isEqualTo("78" + "04" + "0200" + "0400" + "8001" + "00");
    assertThat(HexFormat.of().formatHex(MessageCodec.encode(later(Kind.FANCY, 1))))
        .isEqualTo(
            "7a"
                + "04"
                + "0204"
                + "040261"
                + "0200"
                + "0404"
                + "0200"
                + "0802020400"
                + "8001"
                + "04"
                + "0202"
                + "040200");
  }

  @Test
  void anOlderBuildSkipsNewComponentsAtAnyDepth() {
    for (int sizeBytes : new int[] {0, 100_000}) {
      LaterOrder later = later(Kind.FANCY, sizeBytes);
      assertThat(readAs(Order.class, later)).isEqualTo(ORDER);
      assertThat(readAs(LaterOrder.class, later)).isEqualTo(later);
      assertThat(later.payload().refCnt()).as("only lent").isOne();
    }
  }

  @Test
  void aLaterBuildReadsMissingComponentsAsZero() {
    assertThat(readAs(LaterOrder.class, ORDER))
        .isEqualTo(
            new LaterOrder(
                List.of(new LaterItem(1, "", null), new LaterItem(2, "", null)),
                64,
                Kind.PLAIN,
                Unpooled.EMPTY_BUFFER));
  }

  @Test
  void aConstantThatOlderNodesCannotReadIsNeverWritten() {
    assertThatThrownBy(() -> MessageCodec.encode(later(Kind.UNHEARD_OF, 0)))
        .hasMessageContaining("UNHEARD_OF");
  }

  @Test
  void aMissingSharedOrWrongTagIsNamed() {
    assertThatThrownBy(() -> MessageCodec.encode(new Item(1))).hasMessageContaining("@Message");
    byte[] order = MessageCodec.encode(ORDER);
    assertThatThrownBy(() -> MessageCodec.encode(new Usurper()))
        .hasMessageContaining("both have the tag 60");
    assertThatThrownBy(() -> MessageCodec.decode(LaterOrder.class, order))
        .isInstanceOf(DamagedException.class);
  }

  @Test
  void peersAgreeOnTheNewestVersionThatBothKnow() {
    assertThat(new Protocol(2, 3).agreedWith(new Protocol(3, 5))).hasValue(3);
    assertThat(new Protocol(3, 5).agreedWith(new Protocol(2, 3))).hasValue(3);
    assertThat(new Protocol(2, 2).agreedWith(new Protocol(3, 5))).isEmpty();
    assertThat(new Protocol(3, 5).agreedWith(new Protocol(2, 2))).isEmpty();
  }

  private static LaterOrder later(Kind kind, int sizeBytes) {
    return new LaterOrder(
        List.of(new LaterItem(1, "a", null), new LaterItem(2, "", new Fence(1, 2))),
        64,
        kind,
        Unpooled.wrappedBuffer(new byte[sizeBytes]));
  }

  private static <M extends Record> M readAs(Class<M> type, Record message) {
    return MessageCodec.of(type)
        .readAfterTag(Unpooled.wrappedBuffer(MessageCodec.encode(message)).skipBytes(1));
  }
}
