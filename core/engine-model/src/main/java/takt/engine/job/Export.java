package takt.engine.job;

import static java.util.Objects.requireNonNull;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Logins;
import takt.api.connector.Position;
import takt.base.Added;
import takt.base.Since;
import takt.base.StoredFormat;
import takt.engine.log.Head;
import takt.engine.log.Manifest;
import takt.runtime.Counts;
import takt.runtime.Drops;
import takt.runtime.OutputSchema;
import takt.runtime.ParameterFiles;
import takt.store.BlockRef;
import takt.store.placement.Shelves;

/**
 * Describes a job's checkpoint so that another job can start from it. The bytes of the state and
 * the jar are kept apart. It holds no pinned address and no option's value, since those may be
 * secrets.
 *
 * @param settled whether the job had stopped at the checkpoint, with all its output in its sink
 * @param firstIteration see {@link takt.engine.log.Head#firstIteration}
 * @param cuts where each partition stood after the checkpoint's batch
 * @param carry what the next batch gets
 * @param parameters oldest first; some may begin after the next batch
 * @param chunks in the order to restore them in
 * @param connectors null in version 1
 * @param counts the job's own counters after the checkpoint's batch
 * @param packs none before version 3, which had one file for each part
 * @param landmarks for each source, what tells its cuts in a mirror; may be empty
 * @param growth present if it describes an archive
 */
public record Export(
    String job,
    long jobId,
    long exportedAtMs,
    boolean settled,
    Descent descent,
    CodeNote code,
    SourceNote source,
    String sink,
    long intervalMs,
    int keyGroups,
    long firstIteration,
    List<Position> cuts,
    byte[] carry,
    List<Parameter> parameters,
    List<Chunk> chunks,
    @Since(2) @Nullable Connectors connectors,
    @Since(3) Counts counts,
    @Since(3) List<Pack> packs,
    @Since(3) List<String> landmarks,
    @Since(3) @Nullable Growth growth) {
  public static final StoredFormat<Export> FORMAT =
      new StoredFormat<>("export", 3, 5, Export.class);

  /** Far more than a chunk ever has. */
  private static final int MAX_CHUNK_BYTES = 256 << 20;

  /**
   * The job's code when it was exported.
   *
   * @param jarBytes 0 for a built-in job
   * @param jarChecksum a CRC-32
   * @param options the names of those that were given
   * @param dropped see {@link Code#dropped}
   * @param inputFields see {@link Code#inputFields}
   * @param outputs as in {@link Growth#outputs}; none in an archive. Up to 0.5.0 also none if they
   *     are the shape's, and up to 0.4.0 always
   * @param fingerprint of the options' values; empty if unknown, and outside of an archive
   * @param hasStrictJar whether it has a jar, which ran by strict semantics
   */
  public record CodeNote(
      String name,
      int jarBytes,
      int jarChecksum,
      List<String> options,
      String shape,
      @Since(2) List<String> dropped,
      @Since(2) List<String> inputFields,
      @Added(5) @Since(4) List<OutputSchema> outputs,
      @Added(5) @Since(4) String fingerprint,
      @Added(5) @Since(4) boolean hasStrictJar) {
    public CodeNote(
        String name,
        int jarBytes,
        int jarChecksum,
        List<String> options,
        String shape,
        List<String> dropped,
        List<String> inputFields) {
      this(name, jarBytes, jarChecksum, options, shape, dropped, inputFields, List.of(), "", false);
    }

    private CodeNote with(List<OutputSchema> nextOutputs, String nextFingerprint) {
      return new CodeNote(
          name,
          jarBytes,
          jarChecksum,
          options,
          shape,
          dropped,
          inputFields,
          nextOutputs,
          nextFingerprint,
          hasStrictJar);
    }

    /** See {@link Code#isTolerant}. */
    public boolean isTolerant() {
      return jarBytes > 0 && !hasStrictJar;
    }

    public boolean hasJar(byte[] jar) {
      return jar.length == jarBytes && (jarBytes == 0 || checksum(jar) == jarChecksum);
    }

    /** Whether a submission has this very code, and options of the same names. */
    public boolean describes(Submission submission) {
      return hasJar(submission.jar())
          && (jarBytes > 0 || name.equals(submission.code()))
          && ownOptions(submission.options().keySet()).equals(ownOptions(options));
    }

    /**
     * Why a job with only these options is refused, if it is: a default in the place of what the
     * exported job was given would change the output unseen.
     */
    public Optional<String> refusalOf(Set<String> given, Predicate<String> isAskedFor) {
      List<String> missing =
          ownOptions(options).stream()
              .filter(
                  one ->
                      given.stream().map(Logins::unmarked).noneMatch(Logins.unmarked(one)::equals))
              .filter(one -> isAskedFor.test(one) || isAskedFor.test(Logins.unmarked(one)))
              .sorted()
              .toList();
      return missing.isEmpty()
          ? Optional.empty()
          : Optional.of(
              "the exported job had the options %s, whose values an export does not hold; give each again with --option"
                  .formatted(missing));
    }

    private static Set<String> ownOptions(Collection<String> names) {
      return names.stream().filter(name -> !name.equals(Drops.OPTION)).collect(Collectors.toSet());
    }
  }

  /**
   * The job's source.
   *
   * @param identity see {@link takt.api.connector.Source#identity}
   */
  public record SourceNote(String scheme, String label, Map<String, String> identity) {}

  /** One note for each of the {@link Endpoint#parts} of the job's source and sink. */
  public record Connectors(List<ConnectorNote> sources, List<ConnectorNote> sinks) {}

  /**
   * What a job from the export keeps of one source or sink.
   *
   * @param facts see {@link takt.api.connector.SourceProvider#facts}
   */
  public record ConnectorNote(String name, String scheme, String facts) {}

  /**
   * A piece of one key group's state.
   *
   * @param checksum a CRC-32, as in its {@link takt.store.BlockRef}
   */
  public record Chunk(int group, int sizeBytes, int checksum) {
    public static Chunk of(BlockRef block) {
      return new Chunk(Shelves.groupOf(block.id().shelf()), block.sizeBytes(), block.checksum());
    }
  }

  /** Where a job stood after a batch, as the log counts them. */
  public record Point(
      long batch, List<Position> cuts, byte[] carry, Counts counts, List<String> landmarks) {
    /** Only an archive goes on from here, until its job has a checkpoint. */
    public static final Point START = new Point(-1, List.of(), new byte[0], Counts.NONE, List.of());

    public static Point after(long batch, Manifest its, List<String> landmarks) {
      return new Point(batch, its.cuts(), its.carry(), its.counts(), landmarks);
    }
  }

  /**
   * What an export has of a job beside its record. A file parameter has its {@link #fileReference}.
   */
  public record Contents(
      Code.Piece jar, List<Parameter> parameters, List<Pack> packs, Connectors connectors) {}

  public Export {
    for (Chunk chunk : chunks) {
      if (chunk.group() < 0
          || chunk.group() >= keyGroups
          || chunk.sizeBytes() < 0
          || chunk.sizeBytes() > MAX_CHUNK_BYTES) {
        throw new IllegalArgumentException("an export cannot have " + chunk);
      }
    }
    boolean isStart = descent.checkpointBatch() == -1 && descent.firstBatch() == 0;
    if (!isStart && (descent.checkpointBatch() < 0 || descent.firstBatch() < 1)) {
      throw new IllegalArgumentException("an export cannot have " + descent);
    }
  }

  /** The job's present code must run all batches after the point. */
  public static Export of(
      JobRecord job, Head head, Point point, Contents contents, boolean settled, long nowMs) {
    JobSpec spec = job.spec();
    Code code = spec.code();
    boolean isStart = point.batch() < 0;
    long firstBatch = isStart ? 0 : point.batch() + 1 - head.shownZero(job.mode());
    long originMs = spec.descent() == null ? job.originMs() : spec.descent().originMs();
    return new Export(
        spec.name(),
        spec.id(),
        nowMs,
        settled,
        new Descent(spec.firstId(), point.batch(), firstBatch, originMs),
        new CodeNote(
            code.name(),
            contents.jar().sizeBytes(),
            contents.jar().checksum(),
            code.options().keySet().stream().filter(name -> !name.equals(Drops.OPTION)).toList(),
            code.shape(),
            code.dropped(),
            code.inputFields(),
            List.of(),
            "",
            code.jar() != null && code.semantics().isStrict()),
        new SourceNote(
            spec.source().parts().get(0).scheme(), spec.source().label(), job.traits().input()),
        spec.sink().label(),
        spec.settings().intervalMs(),
        spec.settings().keyGroups(),
        isStart ? -1 : head.firstIteration(),
        point.cuts(),
        point.carry(),
        contents.parameters(),
        Pack.chunksOf(contents.packs()),
        contents.connectors(),
        point.counts(),
        contents.packs(),
        point.landmarks(),
        null);
  }

  public Export with(Growth next) {
    return with(next, connectors);
  }

  public Export with(Growth next, @Nullable Connectors facts) {
    return with(code, next, facts);
  }

  /** With all outputs that the job has had, as in its record. */
  public Export withOutputs(List<OutputSchema> all) {
    return with(code.with(all, code.fingerprint), growth, connectors);
  }

  public Export withCode(CodeNote note) {
    return with(note, growth, connectors);
  }

  public Export withFingerprint(String fingerprint) {
    return with(code.with(code.outputs, fingerprint), growth, connectors);
  }

  /** An archive's description as if its job had these sinks, and had not stopped. */
  public Export with(FormerSinks former) {
    Growth own = requireNonNull(growth);
    return with(
        false,
        former.label(),
        code,
        own.withSinks(own.serial(), former.progress(), former.outputs()),
        new Connectors(requireNonNull(connectors).sources(), former.notes()));
  }

  private Export with(CodeNote note, @Nullable Growth next, @Nullable Connectors facts) {
    return with(settled, sink, note, next, facts);
  }

  private Export with(
      boolean isSettled,
      String sinks,
      CodeNote note,
      @Nullable Growth next,
      @Nullable Connectors facts) {
    return new Export(
        job,
        jobId,
        exportedAtMs,
        isSettled,
        descent,
        note,
        source,
        sinks,
        intervalMs,
        keyGroups,
        firstIteration,
        cuts,
        carry,
        parameters,
        chunks,
        facts,
        counts,
        packs,
        landmarks,
        next);
  }

  public Point point() {
    return new Point(descent.checkpointBatch(), cuts, carry, counts, landmarks);
  }

  /** See {@link Pack#file}. */
  public List<Pack> packsOf(String file) {
    return packs.stream().filter(pack -> pack.file().equals(file)).toList();
  }

  /**
   * Stands for a file parameter's value in an export, and in the new job until the file is stored.
   */
  public static String fileReference(byte[] file) {
    try {
      String hash = HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(file));
      return ParameterFiles.PREFIX + file.length + ":" + checksum(file) + ":" + hash;
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every Java has SHA-256", e);
    }
  }

  /**
   * A reference without its hash, which is all that a node of protocol 4 takes. Files of one size
   * that end in their own CRC-32 all have the same.
   */
  public static String shortReference(String reference) {
    return reference.replaceFirst("^(" + ParameterFiles.PREFIX + "[^:]*:[^:]*):.*", "$1");
  }

  public static Code.Piece sumOf(byte[] file) {
    return new Code.Piece(file.length, checksum(file));
  }

  /** Not CRC-32C: chunks end in theirs, and so would all look alike. */
  public static int checksum(byte[] bytes) {
    CRC32 crc = new CRC32();
    crc.update(bytes);
    return (int) crc.getValue();
  }

  /** How many sources the job had. Version 1 tells that only by their identity. */
  public int sourceCount() {
    int count = 1;
    while (source.identity().containsKey("source " + (count + 1))) {
      count++;
    }
    return count;
  }

  public long stateBytes() {
    return chunks.stream().mapToLong(Chunk::sizeBytes).sum();
  }
}
