package takt.runtime.aggregate;

import static java.util.Objects.requireNonNull;

import takt.runtime.codec.Hashes;
import takt.runtime.codec.Words;
import takt.runtime.exec.Addition;
import takt.runtime.exec.Operator;
import takt.runtime.exec.Stage;
import takt.runtime.exec.UserCode;
import takt.runtime.shuffle.Arrivals;
import takt.runtime.shuffle.Edge;
import takt.runtime.shuffle.Envelope;
import takt.runtime.state.Prefetcher;
import takt.runtime.state.StoreCursor;

/** Merges a batch's parts into a store, in the order of their origins, and then gives results. */
abstract class AggregateTask implements Operator.Task {
  final Stage stage;
  final Aggregation aggregation;
  final StoreCursor store;
  final Results results;
  final Wraps wraps = new Wraps();
  private final boolean isSum;
  private final Words encoded = new Words();

  AggregateTask(Stage stage, Aggregation aggregation, StoreCursor store, Results results) {
    this.stage = stage;
    this.aggregation = aggregation;
    this.store = store;
    this.results = results;
    isSum = Addition.isSum(aggregation.merge());
  }

  /** Takes one part, whose records lie from {@code firstMs} to {@code lastMs}. */
  abstract void add(Words key, long firstMs, long lastMs, Words value);

  /** Gives the results that are due. */
  abstract void emitDue();

  @Override
  public void run(Arrivals arrivals) {
    mergeParts(arrivals);
    finish();
  }

  /** Starts a batch. */
  void begin() {
    store.begin(stage.frame.step());
    wraps.clear();
  }

  final void mergeParts(Arrivals arrivals) {
    begin();
    while (arrivals.next()) {
      for (int i = 0; i < arrivals.count(); i++) {
        maybeFetch(arrivals, i);
        addPart(arrivals.words(), arrivals.start(i));
      }
    }
  }

  /** At the first of each block of arrivals, fetches the entries of the block's parts. */
  final void maybeFetch(Arrivals arrivals, int index) {
    beforePart();
    if (index % Prefetcher.ENTRY_BLOCK == 0) {
      fetch(arrivals, index, Math.min(arrivals.count(), index + Prefetcher.ENTRY_BLOCK));
    }
  }

  void beforePart() {}

  private void fetch(Arrivals arrivals, int from, int to) {
    Edge edge = aggregation.edge();
    long[] words = arrivals.words();
    for (int i = from; i < to; i++) {
      int start = arrivals.start(i);
      if (Envelope.edge(words[start + 1]) == edge.id()) {
        int at = edge.keyAt(start, words[start + 1]);
        int end = at + edge.keyWords(words, at);
        expect(new Words(words, at, end), words[end]);
      }
    }
    fetchExpected();
  }

  /** Names the entries that {@link #add} will turn to. */
  void expect(Words key, long firstMs) {
    store.expect(key);
  }

  void fetchExpected() {
    store.fetchExpected();
  }

  /** Tells the values of one entry apart, by a time that one of them covers. */
  long valueAt(Words key, long timeMs) {
    return timeMs;
  }

  /** Takes a value that ends the batch beyond 64 bits. */
  void overflowed(Wraps.Wrap balance) {
    throw aggregation.failed(Wraps.overflow());
  }

  final void finish() {
    wraps.balances(this::valueAt).forEach(this::overflowed);
    emitDue();
    stage.addWork(digest());
  }

  /** The batch's part in the work digest. */
  long digest() {
    return store.digest();
  }

  /** Takes the part that starts here. */
  final void addPart(long[] words, int start) {
    Edge edge = aggregation.edge();
    try {
      int at = edge.keyAt(start, words[start + 1]);
      Words key = new Words(words, at, at + edge.keyWords(words, at));
      Words rest = new Words(words, key.size, start + Envelope.words(words[start + 1]));
      stage.admit(Hashes.ofKey(words, at, key.size - at));
      add(key, rest.next(), rest.next(), rest);
    } catch (Throwable failure) {
      throw aggregation.failed(failure);
    }
  }

  /**
   * Merges a value into the entry that a cursor is at.
   *
   * @param storeNumber tells the task's stores apart
   */
  final void mergeIn(StoreCursor into, Words value, int storeNumber) {
    Words before = into.value();
    if (before == null) {
      into.set(value);
      return;
    }
    encoded.clear();
    if (isSum) {
      encoded.add(wraps.add(before.array[before.at], value.array[value.at]));
    } else {
      aggregation.codec().write(merge(read(before), read(value)), encoded);
    }
    wraps.attribute(into.key(), storeNumber);
    Words.checkSize(encoded.size);
    into.set(encoded);
  }

  final Object merge(Object earlier, Object later) {
    return isSum
        ? (Object) wraps.add((Long) earlier, (Long) later)
        : UserCode.result(aggregation.merge().apply(earlier, later));
  }

  /** Leaves the view as it is. */
  final Object read(Words value) {
    return isSum
        ? (Object) value.array[value.at]
        : aggregation.codec().read(new Words(value.array, value.at, value.size));
  }

  /** The value that the store's cursor is at. */
  final Object current() {
    try {
      return read(requireNonNull(store.value()));
    } catch (Throwable failure) {
      throw aggregation.failed(failure);
    }
  }
}
