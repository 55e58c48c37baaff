package takt.base;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class WireWriterTest {
  private final Random random = new Random(7);
  private final List<ByteBuf> lent = new ArrayList<>();

  @Test
  void anyNestingOfNumbersAndBuffersGivesThePlainBytesAndKeepsNoBuffer() {
    for (int trial = 0; trial < 300; trial++) {
      ByteBuf expected = Unpooled.buffer();
      Consumer<WireWriter> content = content(3, expected);
      assertThat(WireWriter.bytesOf(content)).isEqualTo(ByteBufUtil.getBytes(expected));
      WireWriter out = new WireWriter();
      content.accept(out);
      ByteBuf message = out.finish(UnpooledByteBufAllocator.DEFAULT);
      assertThat(message).isEqualTo(expected);
      message.release();
    }
    assertThat(lent).allMatch(buffer -> buffer.refCnt() == 1 && buffer.readerIndex() == 1);
  }

  private Consumer<WireWriter> content(int depth, ByteBuf expected) {
    Consumer<WireWriter> all = out -> {};
    for (int left = random.nextInt(5); left > 0; left--) {
      all = all.andThen(field(depth, expected));
    }
    return all;
  }

  private Consumer<WireWriter> field(int depth, ByteBuf expected) {
    int kind = random.nextInt(depth > 0 ? 4 : 3);
    if (kind == 0) {
      long value = random.nextLong() >> random.nextInt(Long.SIZE);
      number(value, expected);
      return out -> out.number(value);
    } else if (kind == 3) {
      ByteBuf inner = Unpooled.buffer();
      Consumer<WireWriter> content = content(depth - 1, inner);
      number(inner.readableBytes(), expected);
      expected.writeBytes(inner);
      return out -> out.sized(content);
    }
    byte[] bytes = new byte[random.nextInt(1 << random.nextInt(17))];
    random.nextBytes(bytes);
    number(bytes.length, expected);
    expected.writeBytes(bytes);
    ByteBuf buffer = Unpooled.buffer().writeByte(0).writeBytes(bytes).skipBytes(1);
    lent.add(buffer);
    return kind == 1 ? out -> out.bytes(bytes) : out -> out.buffer(buffer);
  }

  private static void number(long value, ByteBuf out) {
    long rest = (value << 1) ^ (value >> 63);
    do {
      out.writeByte((int) (rest & 0x7f) | (rest >>> 7 == 0 ? 0 : 0x80));
      rest >>>= 7;
    } while (rest != 0);
  }
}
