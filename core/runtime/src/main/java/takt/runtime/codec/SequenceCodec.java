package takt.runtime.codec;

import java.lang.reflect.Array;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a list, or an array of references: its length, and for every 64 elements a word that
 * marks those that are not null, followed by those.
 */
final class SequenceCodec extends Codec {
  private final Codec element;
  private final @Nullable Class<?> arrayOf;

  /**
   * @param arrayOf the class of an array's elements, or null for a list
   */
  SequenceCodec(Codec element, @Nullable Class<?> arrayOf) {
    super(new Type.Sequence(element.type));
    this.element = element;
    this.arrayOf = arrayOf;
  }

  @Override
  public void write(Object value, Words out) {
    Object[] items = arrayOf == null ? ((List<?>) value).toArray() : (Object[]) value;
    out.add(items.length);
    int marks = 0;
    for (int i = 0; i < items.length; i++) {
      marks = i % Long.SIZE == 0 ? out.addZeros(1) : marks;
      if (items[i] != null) {
        out.array[marks] |= 1L << i;
        element.write(items[i], out);
      }
    }
  }

  @Override
  public Object read(Words in) {
    int count = in.checkCount(in.next(), 1);
    Object[] items =
        arrayOf == null ? new Object[count] : (Object[]) Array.newInstance(arrayOf, count);
    long marks = 0;
    for (int i = 0; i < count; i++) {
      marks = i % Long.SIZE == 0 ? in.next() : marks;
      if ((marks >>> i & 1) != 0) {
        items[i] = element.read(in);
      }
    }
    return arrayOf == null ? new ArrayList<>(Arrays.asList(items)) : items;
  }
}
