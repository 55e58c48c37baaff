package takt.server.publish;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import takt.base.Disk;
import takt.base.DiskSpace;
import takt.runtime.RowSorter.Shelved;

class SortingFileTest {
  private final OneFile disk = new OneFile();

  @Test
  void givesBackWhatItWasGivenAndLeavesNoFile() throws IOException {
    try (SortingFile file = new SortingFile(disk)) {
      assertThat(disk.isOpen).isFalse();
      Shelved first = file.put(new byte[] {1, 2, 3});
      Shelved second = file.put(new byte[] {4});
      assertThat(second.read()).containsExactly(4);
      assertThat(first.read()).containsExactly(1, 2, 3);
      assertThat(disk.list()).isEmpty();
    }
    assertThat(disk.isOpen).isFalse();
  }

  @Test
  void noticesDamage() throws IOException {
    try (SortingFile file = new SortingFile(disk)) {
      Shelved shelved = file.put(new byte[] {1, 2, 3});
      disk.content.setByte(1, 0);
      assertThatIOException().isThrownBy(shelved::read).withMessageContaining("damaged");
    }
  }

  private static final class OneFile implements Disk, Disk.File {
    final ByteBuf content = Unpooled.buffer();
    final List<String> names = new ArrayList<>();
    boolean isOpen;

    @Override
    public List<String> list() {
      return names;
    }

    @Override
    public File open(String name) {
      names.add(name);
      isOpen = true;
      return this;
    }

    @Override
    public void delete(String name) {
      names.remove(name);
    }

    @Override
    public DiskSpace space() {
      throw new UnsupportedOperationException();
    }

    @Override
    public long size() {
      return content.writerIndex();
    }

    @Override
    public void append(ByteBuf bytes) {
      content.writeBytes(bytes);
    }

    @Override
    public void read(long position, int length, ByteBuf into) {
      into.writeBytes(content, (int) position, length);
    }

    @Override
    public void sync() {}

    @Override
    public void close() {
      isOpen = false;
    }
  }
}
