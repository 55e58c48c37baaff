package takt.engine.commit;

import java.util.List;
import takt.base.Message;
import takt.base.MessageCodec;
import takt.engine.log.Checkpoint;
import takt.engine.log.CheckpointShards;
import takt.store.BlockRef;
import takt.store.placement.Shelves;

/**
 * Some workers' shares of a checkpoint's index. They stay encoded on their way up the tree, since
 * decoding tens of thousands of entries at each level would hold up the batches.
 *
 * @param sizeBytes of all the chunks that they name
 * @param wholeBytes of those in the checkpoint shards that are rewritten
 */
@Message(tag = 18)
public record IndexParts(List<byte[]> encoded, long sizeBytes, long wholeBytes) {
  public static IndexParts of(List<BlockRef> chunks, CheckpointShards rewritten) {
    return new IndexParts(
        List.of(MessageCodec.encode(new Checkpoint.Index(chunks))),
        chunks.stream().mapToLong(BlockRef::sizeBytes).sum(),
        chunks.stream()
            .filter(chunk -> rewritten.has(Shelves.groupOf(chunk.id().shelf())))
            .mapToLong(BlockRef::sizeBytes)
            .sum());
  }

  public static IndexParts merge(List<IndexParts> all) {
    return new IndexParts(
        all.stream().flatMap(parts -> parts.encoded.stream()).toList(),
        all.stream().mapToLong(IndexParts::sizeBytes).sum(),
        all.stream().mapToLong(IndexParts::wholeBytes).sum());
  }

  public Checkpoint.Index whole() {
    return new Checkpoint.Index(
        encoded.stream()
            .flatMap(part -> MessageCodec.decode(Checkpoint.Index.class, part).chunks().stream())
            .toList());
  }
}
