package takt.runtime.collect;

import java.util.List;
import org.jspecify.annotations.Nullable;
import takt.runtime.codec.Type;
import takt.runtime.codec.Words;
import takt.runtime.state.Patch;

/**
 * Some elements of one key that are stored together, oldest first. They are the last fields of a
 * record: a {@link Column} of the clocks at which they were written, for a map one of their keys,
 * and one of their values. A page without elements has nulls there.
 *
 * <p>Spare clocks may follow the elements' own, so that more can be added without moving any.
 */
final class Page {
  final Column clocks;

  /** In a list's page this is the same as {@link #values}. */
  final Column keys;

  final Column values;
  private final Column[] columns;

  /** In a list, the slot after that of the last element. */
  long endSlot;

  /** How many elements can be added to the stored record in place. */
  int room;

  Page(List<Type> types) {
    columns = types.stream().map(Column::new).toArray(Column[]::new);
    clocks = columns[0];
    keys = columns[1];
    values = columns[columns.length - 1];
  }

  /**
   * @param record must stay as it is while the page is in use
   * @param numbers how many {@code long}s it has before the page, if it has one
   */
  void open(@Nullable Words record, int numbers) {
    if (record == null
        || record.at + numbers == record.size
        || record.array[record.at + numbers] == 0) {
      clear();
      return;
    }
    int at = clocks.open(record.array, record.at + numbers + 1);
    values.open(record.array, columns.length > 2 ? keys.open(record.array, at) : at, record.size);
    room = clocks.size() - values.size();
    clocks.cutTo(values.size());
  }

  void clear() {
    room = 0;
    for (Column column : columns) {
      column.clear();
    }
  }

  int size() {
    return clocks.size();
  }

  /** Negative if the slot lies before the page's first. */
  int indexOf(long slot) {
    return (int) Math.max(-1, slot - endSlot + size());
  }

  /** How many values the page has in a row, from this slot on. */
  int runFrom(long slot) {
    int index = indexOf(slot);
    return index < 0 ? 0 : values.runFrom(index);
  }

  void dropBefore(long slot) {
    dropFirst(Math.max(0, indexOf(slot)));
  }

  void dropFirst(int count) {
    for (Column column : columns) {
      column.dropFirst(count);
    }
  }

  void remove(int index) {
    for (Column column : columns) {
      column.remove(index);
    }
  }

  /** For a list: appends an element of another page. */
  void add(Page from, int index) {
    clocks.add(from.clocks.word(index));
    if (from.values.runFrom(index) > 0) {
      values.add(from.values.array(), from.values.start(index), from.values.start(index + 1));
    } else {
      values.addNull();
    }
    endSlot++;
  }

  /**
   * For a list's page that is as it was opened, and has {@link #room}: notes the changes to its
   * record that append another page's elements.
   */
  void patch(int recordAt, Page added, Patch patch) {
    if (added.size() > 0) {
      for (int i = 0; i < added.size(); i++) {
        patch.set(clocks.start(0) + size() + i - recordAt, added.clocks.word(i));
      }
      int listAt = values.start(0) - 2 - recordAt;
      patch.set(listAt, (long) size() + added.size());
      patch.set(listAt + 1, values.marks() | added.values.marks() << size());
      patch.append(added.values.array(), added.values.start(0), added.values.words());
    }
  }

  /** Appends a page of the first few elements to a record's numbers. */
  void write(int count, int spareClocks, Words out) {
    out.add(count == 0 ? 0 : (1L << columns.length) - 1);
    for (int i = 0; count > 0 && i < columns.length; i++) {
      columns[i].write(count, i == 0 ? spareClocks : 0, out);
    }
  }
}
