package takt.kafka.sink;

import java.util.ArrayList;
import java.util.List;
import takt.api.connector.GatedLogs.Write;
import takt.api.connector.Logs.Chunk;
import takt.api.connector.Logs.Entry;
import takt.api.connector.Logs.Loose;
import takt.kafka.sink.RecordBatchPacker.Packed;

/**
 * Cuts a write's entries into record batches. Only open chunks share one, since the gate opens no
 * part of a record batch.
 */
final class WriteBatches {
  private static final int MOST_ENTRIES = 1 << 17;

  private final RecordBatchPacker packer;
  private final List<Chunk> chunks;
  private final long open;
  private int chunk;

  /** How many entries of that chunk are taken. */
  private int taken;

  /** The index of its first entry. */
  private long first;

  private WriteBatches(RecordBatchPacker packer, Write write) {
    this.packer = packer;
    chunks = write.append().chunks();
    open = write.open();
    taken = write.append().skip();
    first = write.append().at().entries() - taken;
  }

  /** Gives the first record batch, and further ones until they have so many bytes. */
  static List<Packed> of(RecordBatchPacker packer, Write write, long enoughBytes) {
    WriteBatches rest = new WriteBatches(packer, write);
    List<Packed> all = new ArrayList<>();
    long bytes = 0;
    do {
      all.add(rest.next());
      bytes += all.get(all.size() - 1).records().sizeInBytes();
    } while (bytes < enoughBytes && rest.chunk < rest.chunks.size());
    return all;
  }

  private Packed next() {
    Packed packed =
        taken == 0 && chunks.get(chunk) instanceof Packed whole && packer.fits(whole)
            ? whole
            : packer.packFirst(entries());
    taken += packed.count();
    for (; chunk < chunks.size() && taken >= chunks.get(chunk).count(); chunk++) {
      taken -= chunks.get(chunk).count();
      first += chunks.get(chunk).count();
    }
    return packed;
  }

  /** What is left of the chunk, and the loose, open entries that follow it. */
  private List<Entry> entries() {
    Chunk present = chunks.get(chunk);
    List<Entry> all =
        present instanceof Loose loose ? loose.entries() : ((Packed) present).entries();
    List<Entry> entries = new ArrayList<>(all.subList(taken, all.size()));
    for (Chunk next : chunks.subList(chunk + 1, chunks.size())) {
      if (!(next instanceof Loose loose)
          || entries.size() > MOST_ENTRIES
          || first + taken + entries.size() + next.count() > open) {
        break;
      }
      entries.addAll(loose.entries());
    }
    return entries;
  }
}
