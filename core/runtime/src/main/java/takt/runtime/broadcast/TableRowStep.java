package takt.runtime.broadcast;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import takt.api.MessageKey;
import takt.api.migrations.Rule;
import takt.runtime.aggregate.KeyWriter;
import takt.runtime.codec.Codec;
import takt.runtime.codec.Words;
import takt.runtime.exec.Receiver;
import takt.runtime.exec.Sender;
import takt.runtime.exec.Stage;
import takt.runtime.shuffle.Edge;

/** Sends a source's row to its owner, with its {@link KeyMatch} as the last word. */
public final class TableRowStep implements Receiver {
  private final Stage stage;
  private final TopicKeys keys;
  private final KeyWriter keyOfRow;
  private final Codec codec;
  private final Sender toOwner;
  private final @Nullable Sender toFlag;
  private final Words rowKey = new Words();

  public TableRowStep(
      Stage stage, TableShape table, Edge edge, KeyWriter keyOfRow, KeyMatches.Layout layout) {
    this.stage = stage;
    this.keyOfRow = keyOfRow;
    keys = new TopicKeys(table.key().type, stage.semantics());
    codec = table.row();
    toOwner = new Sender(stage, edge);
    toFlag = layout.fromSource(stage);
  }

  @Override
  public void accept(Object row) {
    rowKey.clear();
    keyOfRow.write(row, rowKey);
    KeyMatch match = match();
    Words out = KeyMatches.beginWith(toOwner, rowKey);
    codec.write(row, out);
    MessageKey topicKey = stage.topicKey();
    boolean notesColumn =
        match == KeyMatch.SAME && Rule.OWNERS_JUDGE_TOMBSTONES.holdsIn(stage.semantics());
    out.add(match.word(notesColumn && topicKey != null ? keys.column(topicKey) : null));
    toOwner.end(out);
    if (match == KeyMatch.OTHER && toFlag != null) {
      KeyMatches.sendToFlag(toFlag, null);
    }
  }

  private KeyMatch match() {
    MessageKey topicKey = stage.topicKey();
    if (topicKey == null) {
      return KeyMatch.UNKNOWN;
    }
    try {
      Words key = keys.decode(topicKey);
      boolean same = Arrays.equals(key.array, 0, key.size, rowKey.array, 0, rowKey.size);
      return same ? KeyMatch.SAME : KeyMatch.OTHER;
    } catch (IllegalArgumentException ofAnotherType) {
      return KeyMatch.OTHER;
    }
  }
}
