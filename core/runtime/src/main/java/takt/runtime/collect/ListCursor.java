package takt.runtime.collect;

import java.util.Iterator;

/**
 * A list's iterator. It goes on to elements that are added meanwhile, and passes over those that
 * are removed. Before semantics V3 it misses some that are added after the list was empty.
 */
interface ListCursor extends Iterator<Object> {
  /** Another of the same class, at the start of a list that is loaded. */
  ListCursor over(StoredList list);
}
