package takt.runtime.exec;

import java.util.Arrays;
import java.util.Objects;
import java.util.function.LongBinaryOperator;
import takt.api.Sums;
import takt.runtime.codec.Codec;
import takt.runtime.codec.Hashes;
import takt.runtime.codec.Words;

/**
 * One lane's share of {@link takt.api.Stream#sum}. Additions pass a tape, so a throw undoes them.
 */
public final class Totals extends Relay implements Sums {
  private final long[] totals;
  private final Tape tape;
  private final LongBinaryOperator addition;

  /**
   * @param codec of {@code long[]}
   */
  public Totals(Stage stage, int size, Codec codec) {
    super(stage.frame);
    totals = new long[size];
    addition = Addition.ofTotals(stage.semantics());
    tape = stage.tape(this::addUp);
    stage.onBegin(() -> Arrays.fill(totals, 0));
    stage.addPartial(
        () -> {
          // Linear in the totals, so that the lanes' digests add up to the same on any placement.
          for (int i = 0; i < size; i++) {
            stage.addWork(totals[i] * (Hashes.finish(Hashes.step(i, -1)) | 1));
          }
          return Carries.encode(0, codec, totals);
        });
  }

  @Override
  public void add(int index, long amount) {
    Objects.checkIndex(index, totals.length);
    Words out = tape.append();
    int at = out.extend(2);
    out.array[at] = index;
    out.array[at + 1] = amount;
  }

  private void addUp(Words additions) {
    long[] words = additions.array;
    for (int at = 0; at < additions.size; at += 2) {
      int index = (int) words[at];
      totals[index] = addition.applyAsLong(totals[index], words[at + 1]);
    }
  }
}
