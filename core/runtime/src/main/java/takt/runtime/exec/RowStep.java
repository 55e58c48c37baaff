package takt.runtime.exec;

import takt.runtime.codec.Codec;
import takt.runtime.codec.Words;
import takt.runtime.rows.RowEncoder;

/** Encodes each record for an output. A {@link Template}. */
public final class RowStep implements Receiver {
  private final Codec codec;
  private final Frame frame;
  private final Tape tape;

  RowStep(Codec codec, Frame frame, Tape tape) {
    this.codec = codec;
    this.frame = frame;
    this.tape = tape;
  }

  @Override
  public void accept(Object record) {
    Words out = tape.append();
    int start = out.extend(RowEncoder.HEADER_WORDS);
    codec.write(record, out);
    Words.checkSize(out.size - start);
    RowEncoder.end(start, frame.originPartition(), frame.originOffset(), frame.path, out);
  }
}
