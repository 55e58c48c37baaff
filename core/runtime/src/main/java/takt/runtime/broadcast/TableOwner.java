package takt.runtime.broadcast;

import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import takt.api.migrations.Rule;
import takt.runtime.codec.Codec;
import takt.runtime.codec.Hashes;
import takt.runtime.codec.Words;
import takt.runtime.exec.Operator;
import takt.runtime.exec.Sender;
import takt.runtime.exec.Stage;
import takt.runtime.shuffle.Arrivals;
import takt.runtime.shuffle.Edge;
import takt.runtime.shuffle.Envelope;
import takt.runtime.state.StoreCursor;

/** Keeps the rows of a lane's key groups, and sends their changes to every lane's copies. */
public final class TableOwner implements Operator.Task {
  private final Stage stage;
  private final TableShape table;
  private final Edge edge;
  private final Predicate<Object> removes;
  private final StoreCursor rows;
  private final List<Sender> toCopies;
  private final @Nullable KeyMatches matches;
  private final @Nullable Sender toFlag;
  private @Nullable LaneAddresses served;
  private long sent;

  /**
   * @param copies an edge to each stage that reads the table
   * @param matches null before V4, which brought tombstones
   */
  public TableOwner(
      Stage stage,
      TableShape table,
      Edge edge,
      Predicate<Object> removes,
      List<Edge> copies,
      KeyMatches.@Nullable Layout matches) {
    this.stage = stage;
    this.table = table;
    this.edge = edge;
    this.removes = removes;
    this.matches = matches == null ? null : new KeyMatches(stage, table, matches);
    toFlag =
        matches != null && Rule.OWNERS_JUDGE_TOMBSTONES.holdsIn(stage.semantics())
            ? new Sender(stage, matches.toFlag())
            : null;
    rows = StoreCursor.byKey(stage.state(), table.store(), table.key().type, table.row().type);
    toCopies =
        copies.stream()
            .map(to -> new Sender(stage, to, stage.undigestedOutbox(to.stage())))
            .toList();
  }

  @Override
  public void run(Arrivals arrivals) {
    rows.begin(stage.frame.step());
    if (matches != null) {
      matches.begin();
    }
    while (arrivals.next()) {
      for (int i = 0; i < arrivals.count(); i++) {
        take(arrivals.words(), arrivals.start(i), 0);
      }
    }
    stage.addWork(rows.digest() + (matches == null ? 0 : matches.digest()));
    sent = 0;
    if (stage.addresses().equals(served)) {
      rows.forEachChanged(this::sendRow);
    } else {
      served = stage.addresses();
      for (int group : stage.state().groups().stream().toArray()) {
        stage.state().maybeMakeRoom();
        rows.forEach(group, this::sendRow);
      }
      long[] groups = {stage.state().groups().cardinality()};
      send(TableChange.WHOLE_GROUPS, new Words(groups, 0, 1), null);
    }
  }

  @Override
  public void resumeTable(Words from) {
    served = stage.addresses();
  }

  private void take(long[] words, int start, int retries) {
    long header = words[start + 1];
    if (matches != null && Envelope.edge(header) == matches.layout.toFlag().id()) {
      matches.takeAtFlag(words, start);
      return;
    }
    int keyAt = edge.keyAt(start, header);
    int rowAt = keyAt + edge.keyWords(words, keyAt);
    int end = start + Envelope.words(header);
    boolean isFromSource = matches != null && matches.layout.takesTombstones();
    long mark = KeyMatch.UNKNOWN.word();
    if (isFromSource) {
      mark = rowAt == end ? KeyMatch.TOMBSTONE.word() : words[--end];
    }
    KeyMatch match = KeyMatch.of(mark);
    boolean isTombstone = match == KeyMatch.TOMBSTONE;
    Codec codec = table.row();
    stage.admit(Hashes.ofKey(words, keyAt, rowAt - keyAt));
    stage.frame.enter(words, start);
    boolean removed;
    try {
      removed = isTombstone || removes.test(codec.read(new Words(words, rowAt, end)));
    } catch (Throwable failure) {
      if (stage.retryOrReject(failure, retries, codec.type, new Words(words, rowAt, end))) {
        take(words, start, retries + 1);
      }
      return;
    }
    Words key = new Words(words, keyAt, rowAt);
    rows.seek(key);
    if (toFlag != null && (isTombstone ? rows.value() == null : match == KeyMatch.OTHER)) {
      KeyMatches.sendToFlag(toFlag, isTombstone ? new Words(words, keyAt, rowAt) : null);
    }
    if (matches != null) {
      if (isTombstone && rows.value() != null && !matches.allowsTombstone(key, mark)) {
        return;
      }
      matches.note(key, removed ? KeyMatch.UNKNOWN.word() : mark);
    }
    if (removed) {
      rows.clear();
    } else {
      rows.set(new Words(words, rowAt, end));
    }
  }

  private void sendRow() {
    Words key = rows.key();
    Words row = rows.value();
    send(row == null ? TableChange.REMOVAL : TableChange.ROW, key, row);
  }

  private void send(TableChange change, Words key, @Nullable Words row) {
    stage.frame.enter(0, sent++);
    for (Sender sender : toCopies) {
      for (long address : stage.addresses().all()) {
        Words out = sender.begin();
        out.add(address);
        out.add(change.ordinal());
        out.add((long) key.size - key.at);
        out.add(key.array, key.at, key.size - key.at);
        if (row != null) {
          out.add(row.array, row.at, row.size - row.at);
        }
        sender.end(out);
      }
    }
    stage.drainFullTapes();
  }
}
