package takt.runtime.broadcast;

import takt.api.MessageKey;
import takt.api.RejectedException;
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
  private final Sender toFlag;

  public RemovalStep(Stage stage, TableShape table, Edge edge, KeyMatches.Layout layout) {
    this.table = table;
    keys = new TopicKeys(table.key().type);
    toRow = new Sender(stage, edge);
    toFlag = new Sender(stage, layout.toFlag());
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
    toRow.end(KeyMatches.beginWith(toRow, key));
    KeyMatches.sendToFlag(toFlag, key);
  }
}
