package takt.runtime.state;

import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import takt.runtime.codec.ByteReader;
import takt.runtime.codec.ByteWriter;
import takt.runtime.codec.TrimmedWords;
import takt.runtime.codec.Words;
import takt.runtime.disk.LaneFiles;

/** A stack of words in a lane's files, for the record that is running. */
public final class Spill {
  private final LaneFiles<Run> files;
  private final ArrayDeque<Parked> parts = new ArrayDeque<>(0);

  Spill(LaneFiles<Run> files) {
    this.files = files;
  }

  /** Takes all the words, or leaves them if the disk does not. */
  public void push(Words words) {
    ByteWriter out = new ByteWriter();
    TrimmedWords.write(words, out);
    Parked part = Parked.in(files, out.toArray());
    if (part != null) {
      parts.push(part);
      words.clear();
    }
  }

  /** Returns false if it is empty. */
  public boolean pop(Words into) {
    if (parts.isEmpty()) {
      return false;
    }
    ByteBuf bytes = parts.getFirst().read();
    parts.pop().free();
    TrimmedWords.read(
        new ByteReader("a record's copies").load(bytes, 0, bytes.writerIndex()), into);
    return true;
  }

  public void clear() {
    while (!parts.isEmpty()) {
      parts.pop().free();
    }
  }
}
