package takt.runtime.shuffle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import takt.runtime.DamagedDataException;
import takt.runtime.codec.Words;

class ParcelFormatTest {
  private final SplittableRandom random = new SplittableRandom(1);
  private final SheetWriter writer = new SheetWriter();
  private final SheetReader reader = new SheetReader();

  @Test
  void recordsComeBackWhicheverBitsVary() {
    for (int round = 0; round < 3000; round++) {
      int length = random.nextInt(3, round % 50 == 0 ? 200 : 12);
      long[] words = records(random.nextInt(1, 40), length);
      Words read = new Words();
      open(write(words, length));
      reader.read(read);
      assertThat(Arrays.copyOf(read.array, read.size)).isEqualTo(words);
    }
  }

  @Test
  void constantWordsAndRepeatedKeysTakeNoRoom() {
    long[] words = new long[5000];
    for (int i = 0; i < 1000; i++) {
      long key = random.nextLong();
      long[] record = {(1L << 40) + i, Envelope.header(7, 0, 0, 5), key, key, -1};
      System.arraycopy(record, 0, words, 5 * i, 5);
    }
    assertThat(write(words, 5).readableBytes()).isBetween(10_000, 10_100);
  }

  @Test
  void aParcelThatIsCutShortIsReported() {
    for (int count : new int[] {2, 20}) {
      ByteBuf whole = write(records(count, 5), 5);
      for (int size = 0; size < whole.readableBytes(); size++) {
        ByteBuf cut = whole.slice(0, size);
        ByteBuf cutSheet = whole.slice(Integer.BYTES, Math.max(0, size - Integer.BYTES));
        assertThatThrownBy(() -> reader.open(cutSheet)).isInstanceOf(DamagedDataException.class);
        assertThatThrownBy(() -> open(cut)).isInstanceOf(DamagedDataException.class);
      }
    }
  }

  private void open(ByteBuf parcel) {
    List<ByteBuf> sheets = new ArrayList<>();
    ParcelFormat.addSheets(parcel, sheets);
    assertThat(sheets).hasSize(1);
    reader.open(sheets.get(0));
  }

  private long[] records(int count, int length) {
    long[] words = new long[count * length];
    for (int column = 0; column < length; column++) {
      long common = random.nextLong();
      long varying = -1L >>> random.nextInt(64) << random.nextInt(64);
      int kind = random.nextInt(5);
      for (int start = 0; start < words.length; start += length) {
        boolean asKey = column > 2 && (kind == 0 || (kind == 1 && random.nextInt(20) > 0));
        long own = kind == 2 ? common : common ^ (random.nextLong() & varying);
        words[start + column] =
            column == 1
                ? Envelope.header(random.nextInt(100), 0, 0, length)
                : asKey ? words[start + 2] : own;
      }
    }
    return words;
  }

  private ByteBuf write(long[] words, int length) {
    int[] starts = new int[words.length / length];
    Arrays.setAll(starts, i -> i * length);
    writer.clear();
    writer.begin(words.length, 1, length, false);
    writer.write(words, starts, 0, starts.length);
    ByteBuf parcel = Unpooled.buffer();
    writer.copySheet(0, parcel);
    return parcel;
  }
}
