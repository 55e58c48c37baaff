package takt.engine.commit;

import java.util.List;
import takt.base.Added;
import takt.base.Message;
import takt.base.MessageCodec;
import takt.engine.log.Checkpoint;
import takt.engine.log.CheckpointShards;
import takt.engine.protocol.CheckpointOrder;
import takt.store.BlockRef;
import takt.store.placement.Shelves;

/**
 * Some workers' shares of a checkpoint's index. They stay encoded on their way up the tree, since
 * decoding tens of thousands of entries at each level would hold up the batches.
 *
 * @param sizeBytes of all the chunks that they name
 * @param wholeBytes of those in the checkpoint shards that are rewritten
 * @param order the {@linkplain CheckpointOrder#hash hash} of the one that all were saved by, or 0
 */
@Message(tag = 18)
public record IndexParts(
    List<byte[]> encoded, long sizeBytes, long wholeBytes, @Added(6) long order) {
  /** Also that of a place which has heard the order too late to save anything. */
  public static final IndexParts NONE = new IndexParts(List.of(), 0, 0, 0);

  public static IndexParts of(List<BlockRef> chunks, CheckpointOrder order) {
    return of(chunks, order.rewritten(), order.hash());
  }

  public static IndexParts of(List<BlockRef> chunks, CheckpointShards rewritten) {
    return of(chunks, rewritten, 0);
  }

  private static IndexParts of(List<BlockRef> chunks, CheckpointShards rewritten, long order) {
    return new IndexParts(
        List.of(MessageCodec.encode(new Checkpoint.Index(chunks))),
        chunks.stream().mapToLong(BlockRef::sizeBytes).sum(),
        chunks.stream()
            .filter(chunk -> rewritten.has(Shelves.groupOf(chunk.id().shelf())))
            .mapToLong(BlockRef::sizeBytes)
            .sum(),
        order);
  }

  public static IndexParts merge(List<IndexParts> all) {
    return new IndexParts(
        all.stream().flatMap(parts -> parts.encoded.stream()).toList(),
        all.stream().mapToLong(IndexParts::sizeBytes).sum(),
        all.stream().mapToLong(IndexParts::wholeBytes).sum(),
        all.stream().mapToLong(IndexParts::order).reduce((a, b) -> a == b ? a : 0).orElseThrow());
  }

  public Checkpoint.Index whole() {
    return new Checkpoint.Index(
        encoded.stream()
            .flatMap(part -> MessageCodec.decode(Checkpoint.Index.class, part).chunks().stream())
            .toList());
  }
}
