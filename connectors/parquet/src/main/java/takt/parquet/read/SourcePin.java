package takt.parquet.read;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import takt.connectors.Pins;

/**
 * A source as it was at submit.
 *
 * @param records how many rows a batch takes from each partition
 * @param isUtc whether times without a zone are in UTC
 * @param files in the order of their names
 */
record SourcePin(
    String place,
    int records,
    int partitions,
    boolean isUtc,
    List<PinnedFile> files,
    List<Layout> layouts) {
  private static final int VERSION = 1;

  /**
   * @param layout an index into the layouts
   */
  record PinnedFile(String name, String version, long bytes, long rows, int layout) {}

  /**
   * What some files have in common.
   *
   * @param header all their columns
   * @param taken those that are read
   * @param avro the schema of the records that are made of those
   */
  record Layout(List<String> header, List<String> taken, String avro) {}

  static SourcePin read(String pinned) throws IOException {
    return Pins.read(pinned, VERSION, SourcePin.class);
  }

  String write() throws IOException {
    return Pins.write(VERSION, this);
  }

  /** The partitions take the files in turn. */
  List<PinnedFile> filesOf(int partition) {
    return IntStream.iterate(partition, index -> index < files.size(), index -> index + partitions)
        .mapToObj(files::get)
        .toList();
  }

  Map<String, String> identity() {
    String all =
        files.stream()
            .map(file -> file.name() + " " + file.bytes() + " " + file.version())
            .collect(Collectors.joining("\n"));
    return Map.of(
        "list of files",
        Pins.fingerprint(all),
        "records",
        "" + records,
        "number of partitions",
        "" + partitions,
        "zone",
        isUtc ? "UTC" : "none");
  }
}
