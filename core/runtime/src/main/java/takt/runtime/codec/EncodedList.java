package takt.runtime.codec;

import java.util.AbstractList;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import takt.runtime.codec.Type.Primitive;

/** A list that decodes an element, by {@link Trees#view}, each time that it is asked for it. */
final class EncodedList extends AbstractList<@Nullable Object> {
  private final Type element;
  private final long[] words;
  private final int start;
  private final int end;
  private final int count;
  private final int bits;

  /**
   * Unless the elements are primitives, a word of marks says which of the next 64 are present. For
   * each such word: where it is, and how many elements are present before it.
   */
  private final int[] marks;

  private final int[] presentBefore;

  /** Where each element begins that is present. */
  private final int[] starts;

  /** Moves the cursor past the list. */
  EncodedList(Type element, Words in) {
    this.element = element;
    words = in.array;
    bits = element instanceof Primitive primitive ? primitive.bits : 1;
    count = in.checkCount(in.next(), bits);
    start = in.at;
    int packedWords = (int) (((long) count * bits + Long.SIZE - 1) / Long.SIZE);
    marks = new int[element instanceof Primitive ? 0 : packedWords];
    presentBefore = new int[marks.length + 1];
    in.take(packedWords - marks.length);
    Skipper skipper = new Skipper(element);
    IntStream.Builder found = IntStream.builder();
    for (int i = 0; i < marks.length; i++) {
      marks[i] = in.take(1);
      int present = Long.bitCount(words[marks[i]]);
      presentBefore[i + 1] = presentBefore[i] + present;
      for (; present > 0; present--) {
        found.add(in.take(skipper.end(words, in.at) - in.at));
      }
    }
    starts = found.build().toArray();
    end = in.at;
  }

  @Override
  public int size() {
    return count;
  }

  @Override
  public @Nullable Object get(int index) {
    int perWord = Long.SIZE / bits;
    int word = Objects.checkIndex(index, count) / perWord;
    if (element instanceof Primitive) {
      return Trees.scalar(element, words[start + word] >>> (index % perWord * bits));
    }
    long present = words[marks[word]];
    long own = 1L << (index % perWord);
    if ((present & own) == 0) {
      return null;
    }
    int at = starts[presentBefore[word] + Long.bitCount(present & (own - 1))];
    return Trees.view(element, new Words(words, at, end));
  }
}
