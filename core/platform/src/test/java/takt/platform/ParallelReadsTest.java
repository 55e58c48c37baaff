package takt.platform;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import takt.base.Disk;

class ParallelReadsTest {
  /** So large that a read is slow enough to get helpers. */
  private static final int PIECE_BYTES = 1 << 19;

  private static final int PIECES = 32;

  @Test
  void everyReadIsOverOnReturnEvenIfOneFails(@TempDir Path folder) throws IOException {
    Disk disk = new FolderDisk(folder);
    try (Disk.File file = disk.open("pieces")) {
      for (int i = 0; i < PIECES; i++) {
        file.append(piece(i));
      }
      List<Disk.Read> reads =
          IntStream.rangeClosed(0, PIECES)
              .mapToLong(i -> (long) (PIECES - i) * PIECE_BYTES)
              .mapToObj(at -> new Disk.Read(file, at, PIECE_BYTES, Unpooled.buffer()))
              .toList();
      assertThatThrownBy(() -> disk.readAll(reads)).isInstanceOf(EOFException.class);
      for (int i = 1; i <= PIECES; i++) {
        assertThat(reads.get(i).into()).isEqualTo(piece(PIECES - i));
      }
    }
  }

  private static ByteBuf piece(int number) {
    return Unpooled.buffer().writeZero(PIECE_BYTES - Integer.BYTES).writeInt(number);
  }
}
