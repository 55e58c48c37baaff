package takt.parquet.read;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import takt.api.connector.Cut;
import takt.api.connector.Position;
import takt.api.connector.RecordSink;
import takt.api.connector.SourceReader;
import takt.parquet.place.Place;
import takt.parquet.read.SourcePin.PinnedFile;

/** Reads partitions, each of which is some files one after the other. It keeps no file open. */
final class ParquetReader implements SourceReader {
  /** A file that has been read up to the partition's row at this offset. */
  private record Begun(FileRows rows, long offset) {}

  private final SourcePin pin;
  private final Place place;
  private final Map<Integer, Begun> begun = new HashMap<>();

  ParquetReader(SourcePin pin, Place place) {
    this.pin = pin;
    this.place = place;
  }

  @Override
  public boolean isAlwaysReady() {
    return true;
  }

  @Override
  public Cut read(long batch, Position from, RecordSink into) throws IOException {
    List<PinnedFile> files = pin.filesOf(from.partition());
    long rows = files.stream().mapToLong(PinnedFile::rows).sum();
    Position end = new Position(from.partition(), Math.min(rows, from.offset() + pin.records()), 0);
    reread(from, end, into);
    return new Cut(end, end.offset() < rows ? batch + 1 : Cut.ENDED, 0);
  }

  @Override
  public void reread(Position from, Position to, RecordSink into) throws IOException {
    long offset = from.offset();
    long fileStart = 0;
    for (PinnedFile file : pin.filesOf(from.partition())) {
      long fileEnd = fileStart + file.rows();
      long end = Math.min(fileEnd, to.offset());
      if (offset < end) {
        Begun kept = begun.remove(from.partition());
        FileRows rows =
            kept != null && kept.offset() == offset ? kept.rows() : open(file, offset - fileStart);
        for (; offset < end; offset++) {
          AvroOutput row = rows.next();
          into.accept(offset, row.bytes, 0, row.size);
        }
        if (offset < fileEnd) {
          begun.put(from.partition(), new Begun(rows, offset));
        }
      }
      fileStart = fileEnd;
    }
  }

  private FileRows open(PinnedFile file, long row) throws IOException {
    return new FileRows(
        new InputFile(place, file.name(), file.version(), file.bytes()), file.layout(), pin, row);
  }
}
