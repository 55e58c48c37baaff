package takt.runtime.collect;

import static java.util.Objects.requireNonNull;

import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.Objects;
import takt.api.ListState;
import takt.runtime.codec.Words;
import takt.runtime.exec.Stage;

/** A list's elements lie in slots without gaps. */
final class StoredList extends Elements implements ListState<Object> {
  StoredList(Stage stage, CollectionLayout layout, Journal journal, Words key) {
    super(stage, layout, journal, key);
  }

  @Override
  void dropFirst() {
    write(first++, null);
    size--;
  }

  @Override
  public Object get(int index) {
    Objects.checkIndex(index, size());
    return read(first + index);
  }

  private Object read(long slot) {
    return requireNonNull(layout.element().read(element(slot), 0));
  }

  @Override
  public void add(Object element) {
    layout.element().write(encoded, require(element));
    load();
    append(encoded);
    save();
  }

  @Override
  public Object removeFirst() {
    Object removed = get(0);
    dropFirst();
    save();
    return removed;
  }

  /** It goes on to elements that are added meanwhile, and passes over those that are removed. */
  @Override
  public Iterator<Object> iterator() {
    load();
    return new Iterator<>() {
      private long next;

      @Override
      public boolean hasNext() {
        return size > 0 && next <= last;
      }

      @Override
      public Object next() {
        if (!hasNext()) {
          throw new NoSuchElementException();
        }
        next = Math.max(next, first) + 1;
        return read(next - 1);
      }
    };
  }
}
