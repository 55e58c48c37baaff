package takt.client;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import takt.base.DamagedException;
import takt.engine.job.ArchiveStore;
import takt.engine.job.EarlierCheckpoints;
import takt.engine.job.Export;
import takt.engine.job.ExportStore;
import takt.engine.job.Pack;
import takt.engine.job.Parameter;
import takt.engine.job.StoredFile;
import takt.engine.job.Submission;
import takt.engine.job.TentativeChange;
import takt.store.BlockRef;

/**
 * An export in a folder or a bucket, as docs/formats/export.md describes it. A read throws {@link
 * TaktException}, naming the file, at any damage.
 */
public record ExportFolder(ExportStore store, Export export) {
  /** Room for millions of chunks. */
  private static final int MAX_DESCRIPTION_BYTES = 128 << 20;

  /** Some bytes of an object, and whether they are a part of the file that is read. */
  private record Slice(Export.Chunk chunk, boolean counts) {
    Slice(int sizeBytes, int checksum) {
      this(new Export.Chunk(0, sizeBytes, checksum), true);
    }

    int sizeBytes() {
      return chunk.sizeBytes();
    }
  }

  /** Consecutive slices of one object, which are read at once. */
  private record Range(String object, long offset, List<Slice> slices) {
    int sizeBytes() {
      return slices.stream().mapToInt(Slice::sizeBytes).sum();
    }
  }

  private record Part(int group, byte[] bytes) {}

  /** Reads and checks every byte. */
  public static ExportFolder open(Path folder) throws IOException {
    ExportFolder opened = open(new FolderStore(folder));
    opened.jar();
    for (Parameter each : opened.files()) {
      opened.read(each);
    }
    opened.readState((group, bytes) -> {});
    return opened;
  }

  /**
   * Reads only the description, and of an archive takes the newest checkpoint whose objects are all
   * there. Their bytes are checked as they are read.
   */
  public static ExportFolder open(ExportStore store) throws IOException {
    String name = ExportStore.DESCRIPTION;
    byte[] description = store.read(name, 0, MAX_DESCRIPTION_BYTES);
    if (description.length == 0 && store.sizeOf(name).isEmpty()) {
      throw new TaktException(
          "%s is not an export, as it has no file '%s'; give what 'takt export' or --archive has made"
              .formatted(store, name));
    }
    try {
      Export described = Export.FORMAT.decode(description);
      return new ExportFolder(
          store, described.growth() == null ? described : newestWhole(store, described));
    } catch (DamagedException e) {
      throw new TaktException(store + "/" + name + " cannot be read: " + e.getMessage(), e);
    }
  }

  /**
   * The archive with your word that its job has kept its last change, or has withdrawn it. That
   * counts only if the archive {@linkplain TentativeChange does not say}.
   */
  public ExportFolder withLastChange(boolean isKept) throws IOException {
    if (!TentativeChange.isInDoubt(export)) {
      return this;
    }
    if (isKept) {
      return new ExportFolder(store, TentativeChange.kept(export));
    }
    String name = ArchiveStore.BEFORE_CHANGE;
    String lack =
        "%s/%s does not have the job as it was before its last change; a replica or a copy of the archive needs that object too, and as late a one"
            .formatted(store, name);
    try {
      Export before = Export.FORMAT.decode(store.read(name, 0, MAX_DESCRIPTION_BYTES));
      Export undone =
          TentativeChange.undone(export, before).orElseThrow(() -> new TaktException(lack));
      return new ExportFolder(store, newestWhole(store, undone));
    } catch (DamagedException e) {
      throw new TaktException(lack, e);
    }
  }

  private static Export newestWhole(ExportStore store, Export described) throws IOException {
    Map<String, Long> sizes = store.list(Pack.FOLDER);
    return EarlierCheckpoints.newestWhole(described, pack -> pack.isWholeAmong(sizes));
  }

  /** The address of the archive that this is, or empty for any other export. */
  String archive() {
    return export.growth() != null && store instanceof ArchiveStore ? store.toString() : "";
  }

  /** Empty for a built-in job. */
  public byte[] jar() throws IOException {
    Export.CodeNote code = export.code();
    Submission.checkJarSize(code.jarBytes());
    return readWhole(Pack.JAR, Pack.JAR, new Slice(code.jarBytes(), code.jarChecksum()));
  }

  /**
   * The file parameters that were set. In an export, a reference holds its file's size and
   * checksum. An archive of version 3 has {@link StoredFile#EMPTY} too, which needs no import.
   */
  List<Parameter> files() {
    return export.parameters().stream()
        .filter(p -> StoredFile.isReference(p.json()) && !p.json().equals(StoredFile.EMPTY))
        .toList();
  }

  byte[] read(Parameter file) throws IOException {
    boolean isLast =
        export.parameters().stream()
            .noneMatch(p -> p.name().equals(file.name()) && p.fromBatch() > file.fromBatch());
    String[] reference = file.json().split(":", -1);
    return readWhole(
        file.json(),
        "parameter-" + file.name() + (isLast ? "" : "@" + file.fromBatch()),
        new Slice(Integer.parseInt(reference[1]), Integer.parseInt(reference[2])));
  }

  public void readState(JobHistory.ChunkSink into) throws IOException {
    List<Slice> chunks = export.chunks().stream().map(chunk -> new Slice(chunk, true)).toList();
    readAll(rangesOf(Pack.STATE, Pack.STATE, chunks), into);
  }

  private byte[] readWhole(String file, String formerName, Slice whole) throws IOException {
    ByteArrayOutputStream all = new ByteArrayOutputStream();
    if (whole.sizeBytes() > 0) {
      readAll(rangesOf(file, formerName, List.of(whole)), (group, bytes) -> all.write(bytes));
    }
    return all.toByteArray();
  }

  /** Before version 3, a file was one object with this former name and these slices. */
  private List<Range> rangesOf(String file, String formerName, List<Slice> slices) {
    List<Range> ranges = new ArrayList<>();
    if (export.packs().isEmpty()) {
      long offset = 0;
      for (List<Slice> some : Pack.split(slices, Slice::sizeBytes)) {
        Range range = new Range(formerName, offset, some);
        ranges.add(range);
        offset += range.sizeBytes();
      }
    }
    for (Pack pack : export.packsOf(file)) {
      List<Slice> its = new ArrayList<>();
      for (BlockRef block : pack.blocks()) {
        its.add(new Slice(Export.Chunk.of(block), !pack.passedOver().get(its.size())));
      }
      ranges.add(new Range(pack.name(), 0, its));
    }
    return ranges;
  }

  private void readAll(List<Range> ranges, JobHistory.ChunkSink into) throws IOException {
    StoreWindow.Taker<List<Part>> handOn =
        parts -> {
          for (Part part : parts) {
            into.accept(part.group(), part.bytes());
          }
        };
    try (StoreWindow<List<Part>> reads = new StoreWindow<>(handOn)) {
      for (Range range : ranges) {
        reads.add(() -> partsOf(range));
      }
      reads.finish();
    }
  }

  private List<Part> partsOf(Range range) throws IOException {
    byte[] all = store.read(range.object(), range.offset(), range.sizeBytes());
    if (all.length != range.sizeBytes()) {
      OptionalLong size = store.sizeOf(range.object());
      throw damaged(
          range, size.isEmpty() ? "it is missing" : "it has only " + size.getAsLong() + " bytes");
    }
    List<Part> parts = new ArrayList<>();
    int start = 0;
    for (Slice slice : range.slices()) {
      byte[] bytes = Arrays.copyOfRange(all, start, start + slice.sizeBytes());
      if (Export.checksum(bytes) != slice.chunk().checksum()) {
        long at = range.offset() + start;
        throw damaged(range, "the checksum of the chunk at byte " + at + " is wrong");
      }
      if (slice.counts()) {
        parts.add(new Part(slice.chunk().group(), bytes));
      }
      start += slice.sizeBytes();
    }
    return parts;
  }

  private TaktException damaged(Range range, String how) {
    String remedy =
        archive().isEmpty()
            ? "copy the folder again, or export anew"
            : "try again if its job still runs, and else put that object back from a version or a replica of the bucket";
    return new TaktException(
        "the export's file %s/%s is damaged: %s; %s".formatted(store, range.object(), how, remedy));
  }
}
