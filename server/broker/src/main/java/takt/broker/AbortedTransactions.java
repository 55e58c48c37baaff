package takt.broker;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import org.apache.kafka.common.message.AbortedTxn;
import org.apache.kafka.storage.internals.log.TransactionIndex;
import org.apache.kafka.storage.internals.log.TxnIndexSearchResult;

/**
 * Keeps each segment's aborted transactions in memory, at about 60 bytes each. Kafka would read
 * them for every fetch from a file without a checksum, and damage there would show aborted records
 * or hide committed ones. Its segments and its cleaner call these methods in place of the index's
 * own; see {@link Patches}.
 */
public final class AbortedTransactions {
  private static final Map<TransactionIndex, List<AbortedTxn>> KNOWN =
      Collections.synchronizedMap(new WeakHashMap<>());

  private AbortedTransactions() {}

  /** Reads the file the first time. That should be soon after the start has checked it. */
  static List<AbortedTxn> of(TransactionIndex index) {
    return KNOWN.computeIfAbsent(
        index, first -> Collections.synchronizedList(new ArrayList<>(first.allAbortedTxns())));
  }

  public static void append(TransactionIndex index, AbortedTxn abort) throws IOException {
    List<AbortedTxn> known = of(index);
    index.append(abort);
    known.add(abort);
  }

  public static void reset(TransactionIndex index) throws IOException {
    index.reset();
    KNOWN.remove(index);
  }

  public static void truncateTo(TransactionIndex index, long offset) throws IOException {
    of(index).removeIf(abort -> abort.lastOffset() >= offset);
    index.truncateTo(offset);
  }

  /** Those that overlap some offsets, and whether later segments can hold no more of them. */
  public static TxnIndexSearchResult collectAbortedTxns(
      TransactionIndex index, long from, long to) {
    List<AbortedTxn> known = List.copyOf(of(index));
    return new TxnIndexSearchResult(
        known.stream()
            .filter(each -> each.lastOffset() >= from && each.firstOffset() < to)
            .toList(),
        known.stream().anyMatch(each -> each.lastStableOffset() >= to));
  }
}
