package takt.runtime.broadcast;

import org.jspecify.annotations.Nullable;
import takt.api.RejectedException;
import takt.api.migrations.Rule;
import takt.runtime.codec.Hashes;
import takt.runtime.codec.Type;
import takt.runtime.codec.Words;
import takt.runtime.exec.Operator;
import takt.runtime.exec.Sender;
import takt.runtime.exec.Stage;
import takt.runtime.shuffle.Edge;
import takt.runtime.shuffle.Envelope;
import takt.runtime.state.StoreCursor;
import takt.runtime.state.StoreShape;

/**
 * Keeps each row's {@link KeyMatch}, so that a tombstone deletes only a row whose record is known
 * to have had its key. A table that has had a row under another key than its record's has a flag,
 * whose owner rejects each tombstone that finds no row, since it may be meant for such a one. The
 * row's owner passes those on, so each has one verdict. Before V5 the source sends it every
 * tombstone. A note for each of the topic's keys would be more exact, but could grow without bound
 * beside a small table.
 */
public final class KeyMatches {
  /** The type of a match, of the flag, and of the flag's key. */
  public static final Type WORD = Type.Primitive.LONG;

  /**
   * @param takesTombstones whether {@link TableRowStep} and {@link RemovalStep} send the table's
   *     changes
   */
  public record Layout(StoreShape matches, StoreShape flag, Edge toFlag, boolean takesTombstones) {
    /** The source's way to the flag. Null from V5 on. */
    @Nullable Sender fromSource(Stage stage) {
      return Rule.OWNERS_JUDGE_TOMBSTONES.holdsIn(stage.semantics())
          ? null
          : new Sender(stage, toFlag);
    }
  }

  private static final String HAS_STRAYS =
      "has rows under other keys than their records have in the topic, and a tombstone deletes none of those; delete them in the job, with Pipeline.messages";

  final Layout layout;
  private final boolean ownerJudges;
  private final Stage stage;
  private final TableShape table;
  private final StoreCursor matches;
  private final StoreCursor flag;

  KeyMatches(Stage stage, TableShape table, Layout layout) {
    this.stage = stage;
    this.table = table;
    this.layout = layout;
    ownerJudges = Rule.OWNERS_JUDGE_TOMBSTONES.holdsIn(stage.semantics());
    matches = StoreCursor.byKey(stage.state(), layout.matches, table.key().type, WORD);
    flag = StoreCursor.byKey(stage.state(), layout.flag, WORD, WORD);
  }

  /** The flag's owner from V5 on, in the stage after the rows' owners. */
  public static Operator.Task flagOwner(Stage stage, TableShape table, Layout layout) {
    KeyMatches its = new KeyMatches(stage, table, layout);
    return arrivals -> {
      its.flag.begin(stage.frame.step());
      while (arrivals.next()) {
        for (int i = 0; i < arrivals.count(); i++) {
          its.takeAtFlag(arrivals.words(), arrivals.start(i));
        }
      }
      stage.addWork(its.flag.digest());
    };
  }

  static Words beginWith(Sender sender, Words key) {
    Words out = sender.begin();
    out.add(key.array, 0, key.size);
    sender.endKey(out);
    return out;
  }

  /** Has a tombstone's key judged by the flag. Without one, it raises the flag. */
  static void sendToFlag(Sender sender, @Nullable Words tombstone) {
    Words out = sender.begin();
    out.add(0);
    if (tombstone != null) {
      out.add(tombstone.array, tombstone.at, tombstone.size - tombstone.at);
    }
    sender.end(out);
  }

  void begin() {
    matches.begin(stage.frame.step());
    if (!ownerJudges) {
      flag.begin(stage.frame.step());
    }
  }

  /** Takes what {@link #sendToFlag} has sent. */
  void takeAtFlag(long[] words, int start) {
    long header = words[start + 1];
    int keyAt = layout.toFlag.keyAt(start, header);
    int keyEnd = keyAt + 1;
    int end = start + Envelope.words(header);
    stage.admit(Hashes.ofKey(words, keyAt, 1));
    stage.discountArrival();
    flag.seek(new Words(words, keyAt, keyEnd));
    if (keyEnd == end) {
      flag.set(word(1));
    } else if (flag.value() != null) {
      stage.frame.enter(words, start);
      reject(new Words(words, keyEnd, end), HAS_STRAYS);
    }
  }

  /** Whether a tombstone may delete its key's row, which exists. If not, it is a reject. */
  boolean allowsTombstone(Words key, long tombstoneMark) {
    matches.seek(key);
    Words stored = matches.value();
    long mark = stored == null ? KeyMatch.UNKNOWN.word() : stored.next();
    if (KeyMatch.columnsDiffer(mark, tombstoneMark)) {
      reject(
          key,
          "has a row of this key whose record's key names another column than the tombstone's, so the row stays");
      return false;
    }
    KeyMatch match = KeyMatch.of(mark);
    if (match == KeyMatch.OTHER && ownerJudges) {
      reject(key, HAS_STRAYS);
    }
    if (match == KeyMatch.UNKNOWN) {
      reject(
          key,
          "has a row of this key whose record had no key, or was stored by code that did not read it, so the tombstone may be another row's; send that row again with its key, and then the tombstone");
    }
    return match == KeyMatch.SAME;
  }

  /** Hears of each change to a row. One that is gone has the match {@link KeyMatch#UNKNOWN}. */
  void note(Words key, long mark) {
    matches.seek(key);
    if (KeyMatch.of(mark) == KeyMatch.UNKNOWN) {
      matches.clear();
    } else {
      matches.set(word(mark));
    }
  }

  long digest() {
    return matches.digest() + (ownerJudges ? 0 : flag.digest());
  }

  private static Words word(long value) {
    return new Words(new long[] {value}, 0, 1);
  }

  private void reject(Words key, String flaw) {
    var why = new RejectedException("the table '%s' %s".formatted(table.store().name(), flaw));
    boolean unused = stage.retryOrReject(why, Integer.MAX_VALUE, table.key().type, key);
  }
}
