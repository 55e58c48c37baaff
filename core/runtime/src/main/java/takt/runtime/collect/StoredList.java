package takt.runtime.collect;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.NoSuchElementException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import takt.api.ListState;
import takt.api.migrations.Rule;
import takt.runtime.Step;
import takt.runtime.codec.Words;
import takt.runtime.exec.Stage;
import takt.runtime.state.KeyList;
import takt.runtime.state.KeyLookup;
import takt.runtime.state.Patch;
import takt.runtime.state.StoreCursor;

/**
 * A list's elements lie in slots without gaps. The head has the newest, and older ones are in pages
 * of 64 slots, which are entries of their own. Most changes only patch the head: it has room for a
 * quarter more, and removed elements stay in it until they are a quarter.
 *
 * <p>An element that its page does not have is loose: it is large, or was added before semantics
 * V4. The work digest is as if all were, so it does not depend on where they lie.
 */
abstract class StoredList extends Elements implements ListState<Object> {
  private static final int PAGE_SLOTS = KeyLookup.PAGE_SLOTS;
  private static final int SLACK_SHARE = 4;

  /** The first page is written anew without its removed elements once they are this many. */
  private static final int TRIM_SLOTS = PAGE_SLOTS / SLACK_SHARE;

  /** A larger element costs its neighbours more in copies than a look-up costs. */
  private static final int MAX_PACKED_WORDS = 64;

  /** How many pages an iterator fetches together. */
  private static final int PAGES_AHEAD = 16;

  private final @Nullable StoreCursor pages;

  /** The elements after those of the head's page, until the head is written. */
  private final Page added;

  /** Whether the head's page is as it is stored. */
  private boolean mayPatch;

  private final Patch patch = new Patch();

  // The stored pages that were last used. An end slot of 0 stands for none.
  private final Page firstPage;
  private final Page otherPage;

  private final Words pageKey = new Words();
  private final Words pageWords = new Words();

  /** Where a loose element has its value. An enum's code takes the place of the bit for null. */
  private final int valueAt;

  /** Where {@link #find} last found an element. */
  final Words found = new Words();

  /** How often it has lost its last element. Slots are then handed out from 1 again. */
  long emptied;

  long changes;

  /** Whether a stored page has been read since the last block began. */
  private boolean usesPages;

  /** The current key's pages before this one have been fetched, or are not needed. */
  private long fetchedPages;

  StoredList(Stage stage, CollectionLayout layout, Journal journal, Words key) {
    super(stage, layout, journal, key);
    pages = layout.pages == null ? null : numbered(stage, layout, layout.pages);
    added = new Page(layout.columns);
    firstPage = new Page(layout.columns);
    otherPage = new Page(layout.columns);
    valueAt = layout.element.type.fields().get(1).hasBody() ? 2 : 1;
  }

  @Override
  void begin(Step step) {
    super.begin(step);
    if (pages != null) {
      pages.begin(step);
    }
  }

  @Override
  void fetch(KeyList keys) {
    super.fetch(keys);
    fetchOldest(keys);
  }

  @Override
  void fetchOldest(KeyList keys) {
    long fullAtWords = stage.state().nextLookWords();
    for (int i = 0;
        pages != null && usesPages && i < keys.size() && stage.state().takenWords() < fullAtWords;
        i++) {
      Words its = keys.get(i);
      heads.seek(its);
      Words head = heads.value();
      if (head != null && head.array[head.at + SIZE] > PAGE_SLOTS) {
        pages.expect(its, pageOf(head.array[head.at + FIRST]));
      }
    }
    usesPages = false;
    heads.expectAgain();
    if (pages != null) {
      pages.fetchExpected();
    }
  }

  private static long pageOf(long slot) {
    return (slot - 1) / PAGE_SLOTS;
  }

  private static long endOfPage(long slot) {
    return (pageOf(slot) + 1) * PAGE_SLOTS + 1;
  }

  @Override
  void loaded() {
    fetchedPages = pageOf(first) + 1;
    newest.endSlot = last + 1;
    mayPatch = newest.size() > 0;
    added.clear();
    added.endSlot = last + 1;
    forgetPages();
  }

  @Override
  List<StoreCursor> releaseViews() {
    forgetPages();
    changes++;
    return pages == null ? List.of(loose) : List.of(loose, pages);
  }

  private void forgetPages() {
    firstPage.endSlot = 0;
    otherPage.endSlot = 0;
  }

  /** The page that has a slot's element, unless that is loose. */
  private Page pageFor(long slot) {
    if (slot >= newest.endSlot) {
      return added;
    } else if (pages == null || newest.indexOf(slot) >= 0) {
      return newest;
    }
    Page page = pageOf(slot) == pageOf(first) ? firstPage : otherPage;
    if (page.endSlot != endOfPage(slot)) {
      pages.seek(pageKey.setTo(key, pageOf(slot)));
      page.open(pages.value(), 0);
      page.endSlot = endOfPage(slot);
      usesPages = true;
    }
    return page;
  }

  /** Where an iterator goes on that had come to this slot, or 0 if it is at the end. */
  final long nextSlot(long slot, long emptiedThen) {
    long next = emptiedThen == emptied ? Math.max(slot, first) : first;
    return size > 0 && next <= last ? next : 0;
  }

  /** Like {@link #find}, for what {@link #nextSlot} gave. */
  final int findNext(long slot) {
    if (slot == 0) {
      throw new NoSuchElementException();
    }
    maybeMakeRoom();
    if (pages != null && pageOf(slot) >= fetchedPages && newest.indexOf(slot) < 0) {
      fetchedPages = Math.min(pageOf(slot) + PAGES_AHEAD, pageOf(last));
      for (long page = pageOf(slot); page < fetchedPages; page++) {
        pages.expect(key, page);
      }
      pages.fetchExpected();
    }
    return find(slot);
  }

  /** Points {@link #found} to an element, and returns how many lie end to end from there. */
  private int find(long slot) {
    Page page = pageFor(slot);
    int run = page.runFrom(slot);
    if (run > 0) {
      found.array = page.values.array();
      found.at = page.values.start(page.indexOf(slot));
    } else {
      Words element = element(slot);
      found.array = element.array;
      found.at = element.at + valueAt;
    }
    found.size = found.array.length;
    return Math.max(1, run);
  }

  @Override
  long oldestMs() {
    Page page = pageFor(first);
    int index = page.indexOf(first);
    return index < 0 ? element(first).next() : page.clocks.word(index);
  }

  @Override
  void dropFirst() {
    changes++;
    Page page = pageFor(first);
    long slot = first++;
    note(slot, null);
    if (page.runFrom(slot) == 0) {
      writeLoose(slot, null);
    }
    if (page.equals(firstPage) && slot % TRIM_SLOTS == 0 && page.indexOf(slot) >= 0) {
      page.dropBefore(first);
      writePage(pageOf(slot), page, page.size());
    }
    if (--size == 0 && Rule.ITERATORS_SURVIVE_EMPTYING.holdsIn(stage.semantics())) {
      emptied++;
    }
  }

  private void writePage(long number, Page from, int count) {
    pageWords.clear();
    from.write(count, 0, pageWords);
    requireNonNull(pages).seek(pageKey.setTo(key, number));
    journal.write(pages, count == 0 ? null : pageWords);
    forgetPages();
  }

  @Override
  public Object get(int index) {
    Objects.checkIndex(index, size());
    find(first + index);
    return layout.value.read(found);
  }

  @Override
  public void add(Object element) {
    encoded.clear();
    encoded.extend(2);
    encoded.array[0] = stage.frame.clockMs();
    encoded.array[1] = 1;
    encoded.size = valueAt;
    layout.value.write(require(element), encoded);
    Words.checkSize(encoded.size);
    load();
    changes++;
    if (added.size() == PAGE_SLOTS) {
      moveAdded();
    }
    takeSlot();
    note(last, encoded);
    added.endSlot++;
    if (layout.packs) {
      pack();
    } else {
      writeLoose(last, encoded);
    }
    save();
  }

  private void pack() {
    added.clocks.add(encoded.array[0]);
    if (encoded.size - valueAt <= MAX_PACKED_WORDS) {
      added.values.add(encoded.array, valueAt, encoded.size);
    } else {
      added.values.addNull();
      writeLoose(last, encoded);
    }
  }

  /** Moves the added elements to the head's page, and that page's oldest to pages of their own. */
  private void moveAdded() {
    mayPatch = false;
    for (int i = 0; i < added.size(); i++) {
      newest.dropBefore(Math.min(first, newest.endSlot));
      if (newest.size() == PAGE_SLOTS) {
        long oldest = newest.endSlot - PAGE_SLOTS;
        writePage(pageOf(oldest), newest, newest.indexOf(endOfPage(oldest)));
        newest.dropBefore(endOfPage(oldest));
      }
      newest.add(added, i);
    }
    added.clear();
    newest.dropBefore(Math.min(first, newest.endSlot));
  }

  @Override
  void writeHead(Words numbers) {
    if (mayPatch
        && added.size() <= newest.room
        && newest.indexOf(first) <= newest.size() / SLACK_SHARE) {
      patch.clear();
      for (int i = 0; i < numbers.size; i++) {
        patch.set(i, numbers.array[i]);
      }
      newest.patch(requireNonNull(heads.value()).at, added, patch);
      heads.patch(patch);
    } else {
      moveAdded();
      rewriteHead(numbers, Math.min(newest.size() / SLACK_SHARE, PAGE_SLOTS - newest.size()));
    }
  }

  @Override
  public Object removeFirst() {
    Object removed = get(0);
    dropFirst();
    save();
    return removed;
  }
}
