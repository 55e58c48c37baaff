package takt.runtime;

import io.netty.buffer.ByteBuf;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a lane made in one stage of one batch. The caller owns the buffers. Digests are sums over
 * records, so that their totals over all lanes do not depend on placement.
 *
 * @param shuffleBuffers for the next stage
 * @param setAside records of hot keys, for the next stage's {@linkplain Lane#runSplit second round}
 * @param asideDigest covers the origins and keys of those records
 * @param hotOwners the lanes that own those keys
 * @param handedOut for this stage's second round; not empty if this lane owns a key that is split
 * @param splitKeys names the keys of this lane that senders have split, and how
 * @param splitDigest covers the states that those keys have reached, and is no part of the work
 *     digest
 * @param rows output rows; the rows of several results may be joined end to end
 * @param records how many input records stage 0 took; 0 in other stages
 * @param rejects how many of the rows are rejects
 * @param late how many records came after one of their windows had closed
 * @param inputDigest covers the source's bytes, with their partitions and offsets
 * @param workDigest covers the stage's state writes, shuffled records, rows and part in the partial
 * @param outputDigest covers the rows, as docs/formats/rows.md defines
 * @param partial see {@link Program#merge}
 * @param nextBatch the first later batch in which this stage would do something even if no input
 *     came, or {@link Long#MAX_VALUE}
 */
public record StageResult(
    List<ShuffleBuffer> shuffleBuffers,
    List<ShuffleBuffer> setAside,
    long asideDigest,
    BitSet hotOwners,
    List<ShuffleBuffer> handedOut,
    long[] splitKeys,
    long splitDigest,
    ByteBuf rows,
    long records,
    long rejects,
    Errors errors,
    long late,
    Counts counts,
    long inputDigest,
    long workDigest,
    long outputDigest,
    byte[] partial,
    long nextBatch) {
  /** The shuffle buffers of all three kinds. */
  public List<ShuffleBuffer> allShuffleBuffers() {
    return setAside.isEmpty() && handedOut.isEmpty()
        ? shuffleBuffers
        : Stream.of(shuffleBuffers, setAside, handedOut).flatMap(List::stream).toList();
  }
}
