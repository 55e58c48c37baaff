package takt.runtime.collect;

import java.lang.invoke.MethodHandles;
import takt.runtime.codec.ClassCopies;
import takt.runtime.codec.Codec;
import takt.runtime.codec.Words;

/**
 * The part of a {@link ListCursor} that calls the codec. A {@link takt.runtime.exec.Template},
 * whose data that is, so a user's loop need not allocate the elements that it reads.
 */
final class TypedListCursor extends ListCursor {
  private static final Codec CODEC = ClassCopies.data(MethodHandles.lookup(), Codec.class);

  @Override
  ListCursor another() {
    return new TypedListCursor();
  }

  @Override
  Object decode(Words words) {
    return CODEC.read(words);
  }

  @Override
  public Object next() {
    if (!isInRun()) {
      findRun();
    }
    int rest = left - 1;
    // If the user's constructor throws, where the next element starts is not known.
    left = 0;
    slot++;
    Words words = new Words(array, at, array.length);
    Object element = CODEC.read(words);
    at = words.at;
    left = rest;
    return element;
  }
}
