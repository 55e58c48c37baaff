package takt.runtime.collect;

import java.lang.invoke.MethodHandles;
import takt.runtime.codec.ClassCopies;
import takt.runtime.codec.Codec;
import takt.runtime.codec.Words;

/**
 * Asks its list only for each <em>run</em> of elements that lie end to end. A {@link
 * takt.runtime.exec.Template}, whose data is the codec. It passes itself to no method, so a user's
 * loop need allocate neither it nor the elements.
 */
final class TypedListCursor implements ListCursor {
  private static final Codec CODEC = ClassCopies.data(MethodHandles.lookup(), Codec.class);

  @SuppressWarnings("NullAway.Init")
  private StoredList list;

  private long emptiedBefore;
  private long changesBefore;

  /** That of the next element. */
  private long slot;

  // The rest of the run.
  @SuppressWarnings("NullAway.Init")
  private long[] array;

  private int at;
  private int left;

  @Override
  public ListCursor over(StoredList loaded) {
    var cursor = new TypedListCursor();
    cursor.list = loaded;
    return cursor;
  }

  @Override
  public boolean hasNext() {
    return (left > 0 && changesBefore == list.changes) || list.nextSlot(slot, emptiedBefore) > 0;
  }

  @Override
  public Object next() {
    if (left <= 0 || changesBefore != list.changes) {
      long next = list.nextSlot(slot, emptiedBefore);
      left = list.findNext(next);
      slot = next;
      emptiedBefore = list.emptied;
      changesBefore = list.changes;
      array = list.found.array;
      at = list.found.at;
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
