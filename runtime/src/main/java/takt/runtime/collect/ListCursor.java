package takt.runtime.collect;

import java.util.Iterator;
import java.util.NoSuchElementException;
import takt.runtime.codec.Words;

/**
 * A list's iterator. It goes on to elements that are added meanwhile, and passes over those that
 * are removed. Before semantics V3 it misses some that are added after the list was empty.
 *
 * <p>It asks the list only for each <em>run</em> of elements that lie end to end.
 */
abstract class ListCursor implements Iterator<Object> {
  @SuppressWarnings("NullAway.Init")
  private StoredList list;

  private long emptiedBefore;
  private long changesBefore;

  /** That of the next element. */
  long slot;

  // The rest of the run.
  @SuppressWarnings("NullAway.Init")
  long[] array;

  int at;
  int left;

  /** Another of the same class. */
  abstract ListCursor another();

  abstract Object decode(Words words);

  final Iterator<Object> over(StoredList loaded) {
    ListCursor cursor = another();
    cursor.list = loaded;
    cursor.emptiedBefore = loaded.emptied;
    return cursor;
  }

  final boolean isInRun() {
    return left > 0 && changesBefore == list.changes;
  }

  @Override
  public final boolean hasNext() {
    if (emptiedBefore != list.emptied) {
      emptiedBefore = list.emptied;
      slot = 0;
    }
    return slot <= list.last && list.size > 0;
  }

  final void findRun() {
    if (!hasNext()) {
      throw new NoSuchElementException();
    }
    slot = Math.max(slot, list.first);
    changesBefore = list.changes;
    left = list.findNext(slot);
    array = list.found.array;
    at = list.found.at;
  }
}
