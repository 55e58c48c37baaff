package takt.engine.publish;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Logs;
import takt.api.connector.WholeBatch;
import takt.engine.log.Manifest;
import takt.store.BlockRef;

/**
 * A committed batch as users count them, or a run of empty ones, and where its rows are.
 *
 * @param entry its entry in the log that lists whole batches
 * @param attempt the latest that has committed a part of it; see {@link Manifest#committedBy}
 */
record CommittedBatch(WholeBatch whole, List<Piece> pieces, Logs.Entry entry, long attempt) {
  /**
   * Rows of any outputs: those of a block, or without one, these bytes.
   *
   * @param spread null if the sink had the rows before its opening
   */
  record Piece(Logs.@Nullable Spread spread, @Nullable BlockRef block, byte[] rows) {
    long sizeBytes() {
      return block == null ? rows.length : block.sizeBytes();
    }
  }

  /**
   * Joins manifests into one batch. There are several only for an iterative job's load and its
   * iteration 0. It calls the sink, and so is not for the loop.
   */
  static CommittedBatch of(long first, long last, List<Manifest> manifests, OpenLogs openLogs) {
    Manifest latest = manifests.get(manifests.size() - 1);
    long digest = manifests.stream().mapToLong(Manifest::digest).sum();
    WholeBatch whole = new WholeBatch(first, last, latest.totals().records(), digest);
    Logs logs = openLogs.logs;
    Logs.Spread usual = openLogs.usualSpread(first, whole.records());
    List<Piece> pieces = new ArrayList<>();
    for (Manifest manifest : manifests) {
      List<BlockRef> blocks = manifest.blocksToRead();
      for (int i = 0; i < blocks.size(); i++) {
        pieces.add(new Piece(logs.spreadOf(first, i, usual), blocks.get(i), new byte[0]));
      }
      if (manifest.rows().length > 0) {
        pieces.add(new Piece(logs.spreadOf(first, 0, usual), null, manifest.rows()));
      }
    }
    long attempt = manifests.stream().mapToLong(Manifest::committedBy).max().orElseThrow();
    return new CommittedBatch(whole, pieces, logs.encode(whole), attempt);
  }

  List<SizedChunk> listing() {
    return SizedChunk.loose(List.of(entry));
  }

  long sizeBytes() {
    return pieces.stream().mapToLong(Piece::sizeBytes).sum();
  }
}
