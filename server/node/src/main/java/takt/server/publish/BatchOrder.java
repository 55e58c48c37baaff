package takt.server.publish;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import takt.base.Disk;
import takt.client.JobReader;
import takt.runtime.OutputSchema;
import takt.runtime.RowSorter;

/**
 * Gives a shard its rows of a batch in order, whichever workers and lanes have made them.
 *
 * @param memoryBytes a batch that takes more is sorted on the disk
 * @param hasPartIn whether the shard writes what it reads of a batch
 */
record BatchOrder(
    List<OutputSchema> outputs, Disk disk, long memoryBytes, LongPredicate hasPartIn) {
  /** Reads the rest of the reader's current batch. */
  void read(JobReader reader, RowSorter.Taker taker) throws IOException {
    Set<String> names = outputs.stream().map(OutputSchema::name).collect(Collectors.toSet());
    try (SortingFile file = new SortingFile(disk)) {
      RowSorter sorter = new RowSorter(names, memoryBytes, file, taker);
      for (byte[] rows = reader.nextRows(); rows != null; rows = reader.nextRows()) {
        sorter.add(rows);
      }
      sorter.finish();
    }
  }
}
