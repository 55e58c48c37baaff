package takt.connectors.migrations;

import java.io.IOException;
import java.util.List;
import takt.connectors.Pins;
import takt.connectors.files.FileLayout;
import takt.connectors.files.FilesPin;
import takt.connectors.files.PinnedFile;

/** Reads a folder's pin as 0.1.0 stored it, whose headers that release did not check. */
public final class Version1Files {
  private record Stored(String folder, int records, char delimiter, List<File> files) {
    PinnedFile pinned(File file) {
      boolean csv = FileLayout.usualFor(file.name) == FileLayout.COMMAS;
      FileLayout layout = csv ? FileLayout.separatedBy(delimiter) : FileLayout.JSON_LINES;
      return new PinnedFile(file.name, file.sizeBytes, file.modifiedMs, file.checksum, layout);
    }
  }

  private record File(String name, long sizeBytes, long modifiedMs, long checksum) {}

  private Version1Files() {}

  public static boolean is(String pinned) throws IOException {
    return Pins.version(pinned) == 1;
  }

  public static FilesPin convert(String pinned) throws IOException {
    Stored old = Pins.read(pinned, 1, Stored.class);
    return new FilesPin(
        old.folder, old.records, old.delimiter, old.files.stream().map(old::pinned).toList(), null);
  }
}
