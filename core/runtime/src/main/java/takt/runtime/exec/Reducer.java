package takt.runtime.exec;

import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;
import takt.runtime.codec.Codec;
import takt.runtime.codec.Hashes;
import takt.runtime.codec.Words;

/**
 * One lane's share of {@link takt.api.Stream#reduce}. Records are combined once they have passed.
 */
public final class Reducer implements Receiver {
  private final Stage stage;
  private final Codec codec;
  private final BinaryOperator<Object> combine;
  private final Tape tape;
  private @Nullable Object result;

  public Reducer(Stage stage, Codec codec, BinaryOperator<Object> combine) {
    this.stage = stage;
    this.codec = codec;
    this.combine = combine;
    tape = stage.tape(words -> result = UserCode.call("The job's reduce", () -> combineAll(words)));
    stage.onBegin(() -> result = null);
    stage.addPartial(() -> result == null ? new byte[0] : Carries.encode(0, codec, result));
  }

  @Override
  public void accept(Object record) {
    Words out = tape.append();
    int start = out.size;
    codec.write(record, out);
    Words.checkSize(out.size - start);
  }

  private Object combineAll(Words records) {
    Object combined = result;
    while (records.at < records.size) {
      int start = records.at;
      Object record = codec.read(records);
      stage.addWork(Hashes.of(1, records.array, start, records.at - start));
      combined = combined == null ? record : UserCode.result(combine.apply(combined, record));
    }
    return UserCode.result(combined);
  }
}
