package takt.engine.coordinator.admission;

import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import takt.api.connector.Position;
import takt.base.Metastore;
import takt.engine.coordinator.LeaderTerm;
import takt.engine.job.Code;
import takt.engine.job.Endpoint;
import takt.engine.job.Export;
import takt.engine.job.JobLoader;
import takt.engine.job.JobRecord;
import takt.engine.job.LoadedJob;
import takt.engine.job.Parameter;
import takt.engine.job.Settings;
import takt.engine.log.Checkpoint;
import takt.engine.log.Digests;
import takt.engine.log.Head;
import takt.engine.log.Holdup;
import takt.engine.log.LogSegment;
import takt.engine.log.Manifest;
import takt.engine.log.Totals;
import takt.engine.meta.MetastorePaths;
import takt.store.BlockId;
import takt.store.BlockRef;
import takt.store.placement.Shelves;

/**
 * Makes the commit log of a job that starts from an export. The log has one manifest without
 * output, with the exported job's last cuts and carry, and a checkpoint after it. The client stores
 * the chunks, and the job's first attempt is then an ordinary rebuild of everything.
 */
final class ExportImporter {
  private final Export from;
  private volatile List<Parameter> parameters = List.of();
  private volatile List<String> inputFields = List.of();

  /** The export's own, unless the job goes on in a mirror. */
  private volatile JobLoader.Moved place;

  ExportImporter(Export from) {
    this.from = from;
    place =
        new JobLoader.Moved(from.cuts(), from.source().identity(), from.parameters(), List.of());
  }

  void moveTo(JobLoader.Moved inMirror) {
    place = inMirror;
  }

  List<Position> cuts() {
    return place.cuts();
  }

  List<String> notices() {
    return place.notices();
  }

  Export from() {
    return from;
  }

  /** The values that the new job keeps, once {@link #check} has passed. */
  List<Parameter> parameters() {
    return parameters;
  }

  Code takenOverBy(Code tried) {
    return tried.replacing(from.code().shape(), from.code().dropped(), inputFields);
  }

  /** Refuses settings that would change the output, or lose the state. */
  Settings fit(Settings asked) {
    if (asked.intervalMs() != from.intervalMs()) {
      throw new IllegalArgumentException(
          "the export's batch interval is %dms, not %dms, and a job's never changes; leave out --batch"
              .formatted(from.intervalMs(), asked.intervalMs()));
    }
    if (asked.keyGroups() != Settings.AUTOMATIC && asked.keyGroups() != from.keyGroups()) {
      throw new IllegalArgumentException(
          "the export's state is in %d key groups, not %d; leave out --key-groups"
              .formatted(from.keyGroups(), asked.keyGroups()));
    }
    return asked.withKeyGroups(from.keyGroups());
  }

  /** Refuses a program that cannot take the state, or a source in which the cuts mean nothing. */
  void check(LoadedJob job, Endpoint source) {
    try {
      job.program().checkUpgrade(from.code().shape());
      inputFields = job.inputFieldsAfter(from.code().inputFields());
      parameters = ParameterChange.keptBy(job.program(), from.code().shape(), place.parameters());
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "the program does not fit the export: " + e.getMessage(), e);
    }
    requireSame("kind", from.source().scheme(), source.parts().get(0).scheme());
    Map<String, String> identity = job.source().identity();
    place
        .identity()
        .forEach((what, was) -> requireSame(what, was, identity.getOrDefault(what, "unknown")));
  }

  /** Stores the checkpoint's index, and gives the writes that make the log. */
  void found(LeaderTerm term, JobRecord job, Consumer<List<Metastore.Create>> log) {
    long batch = from.descent().checkpointBatch();
    List<BlockRef> chunks = new ArrayList<>();
    for (Export.Chunk chunk : from.chunks()) {
      chunks.add(
          new BlockRef(
              blockId(job, chunk.group(), chunks.size()), chunk.sizeBytes(), chunk.checksum()));
    }
    byte[] index = Checkpoint.Index.FORMAT.encode(new Checkpoint.Index(chunks));
    long nowMs = term.context().clock().millis();
    long rosterVersion = term.roster().version();
    Consumer<BlockRef> stored =
        block -> {
          Checkpoint checkpoint =
              new Checkpoint(
                  batch,
                  Checkpoint.IMPORTED,
                  nowMs,
                  List.of(new Checkpoint.Layer(block, from.stateBytes())),
                  rosterVersion);
          Head head =
              new Head(
                      job.fence(),
                      batch,
                      false,
                      from.firstIteration(),
                      Totals.ZERO,
                      checkpoint,
                      checkpoint,
                      List.of(),
                      new long[] {batch})
                  .withCounts(from.counts());
          log.accept(
              List.of(
                  new Metastore.Create(MetastorePaths.head(job.id()), Head.FORMAT.encode(head)),
                  new Metastore.Create(MetastorePaths.tail(job.id(), batch), lineage(nowMs))));
        };
    term.context()
        .blocks()
        .put(
            blockId(job, Shelves.wide(0), Checkpoint.indexBlockOn(0)),
            Unpooled.wrappedBuffer(index),
            term.storeWaits().begin(job.spec().name(), "its state").stored(stored),
            () -> {});
  }

  /** The log's first entry. */
  byte[] lineage(long nowMs) {
    long batch = from.descent().checkpointBatch();
    Manifest last =
        new Manifest(
            batch,
            batch,
            nowMs,
            nowMs,
            Totals.ZERO,
            0,
            List.of(),
            new byte[0],
            cuts(),
            from.carry(),
            Digests.NONE,
            Holdup.NONE,
            0,
            false,
            new byte[0],
            new long[0],
            0,
            from.counts());
    return LogSegment.FORMAT.encode(new LogSegment(List.of(last), List.of()));
  }

  private BlockId blockId(JobRecord job, int shelf, int index) {
    return new BlockId(
        job.id(),
        job.fence(),
        BlockId.Kind.CHECKPOINT,
        from.descent().checkpointBatch(),
        shelf,
        index);
  }

  private void requireSame(String what, String was, String is) {
    if (!was.equals(is)) {
      throw new IllegalArgumentException(
          "the source is not the exported job's: its %s is %s, and was %s; give the same input as %s"
              .formatted(what, is, was, from.source().label()));
    }
  }
}
