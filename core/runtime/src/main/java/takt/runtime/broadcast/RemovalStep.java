package takt.runtime.broadcast;

import org.jspecify.annotations.Nullable;
import takt.api.MessageKey;
import takt.api.RejectedException;
import takt.api.migrations.Rule;
import takt.runtime.codec.Words;
import takt.runtime.exec.Receiver;
import takt.runtime.exec.Sender;
import takt.runtime.exec.Stage;
import takt.runtime.shuffle.Edge;

/** Sends a tombstone's key to the owner of its row, with no row after it. */
public final class RemovalStep implements Receiver {
  private final TableShape table;
  private final TopicKeys keys;
  private final Sender toRow;
  private final @Nullable Sender toFlag;
  private final boolean ownerJudges;

  public RemovalStep(Stage stage, TableShape table, Edge edge, KeyMatches.Layout layout) {
    this.table = table;
    ownerJudges = Rule.OWNERS_JUDGE_TOMBSTONES.holdsIn(stage.semantics());
    keys = new TopicKeys(table.key().type, stage.semantics());
    toRow = new Sender(stage, edge);
    toFlag = layout.fromSource(stage);
  }

  @Override
  public void accept(Object record) {
    Words key;
    try {
      key = keys.decode((MessageKey) record);
    } catch (IllegalArgumentException e) {
      throw new RejectedException(
          "the tombstone's key '%.200s' is no key of the table '%s': %s; decode it in the job, with Pipeline.messages"
              .formatted(record, table.store().name(), e.getMessage()));
    }
    Words out = KeyMatches.beginWith(toRow, key);
    if (ownerJudges) {
      out.add(KeyMatch.TOMBSTONE.word(keys.column((MessageKey) record)));
    }
    toRow.end(out);
    if (toFlag != null) {
      KeyMatches.sendToFlag(toFlag, key);
    }
  }
}
