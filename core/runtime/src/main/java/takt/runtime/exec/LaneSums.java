package takt.runtime.exec;

import java.util.Arrays;
import java.util.Objects;
import takt.api.Sums;
import takt.runtime.codec.Codec;
import takt.runtime.codec.Hashes;
import takt.runtime.codec.Words;

/**
 * One lane's share of {@link takt.api.Stream#sum}. Additions pass a tape, so a throw undoes them.
 */
public final class LaneSums extends Relay implements Sums {
  private final int size;
  private final Tape tape;
  private long[] totals;

  /**
   * @param codec of {@code long[]}
   */
  public LaneSums(Stage stage, int size, Codec codec) {
    super(stage.frame);
    totals = new long[size];
    this.size = size;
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
    Objects.checkIndex(index, size);
    Words out = tape.append();
    int at = out.extend(2);
    out.array[at] = index;
    out.array[at + 1] = amount;
  }

  private void addUp(Words additions) {
    long[] words = additions.array;
    for (int at = 0; at < additions.size; at += 2) {
      totals = Addition.add(totals, size, (int) words[at], words[at + 1]);
    }
  }
}
