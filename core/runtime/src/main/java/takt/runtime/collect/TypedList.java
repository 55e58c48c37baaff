package takt.runtime.collect;

import java.lang.invoke.MethodHandles;
import java.util.Iterator;
import takt.runtime.codec.ClassCopies;
import takt.runtime.codec.Words;
import takt.runtime.exec.Stage;

/**
 * The part of a {@link StoredList} that makes its iterators. A {@link takt.runtime.exec.Template},
 * whose data is a {@link ListCursor}.
 */
final class TypedList extends StoredList {
  private static final ListCursor CURSORS =
      ClassCopies.data(MethodHandles.lookup(), ListCursor.class);

  TypedList(Stage stage, CollectionLayout layout, Journal journal, Words key) {
    super(stage, layout, journal, key);
  }

  @Override
  public Iterator<Object> iterator() {
    load();
    return CURSORS.over(this);
  }
}
