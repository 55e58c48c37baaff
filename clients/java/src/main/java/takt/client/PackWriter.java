package takt.client;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import takt.engine.job.Code;
import takt.engine.job.Export;
import takt.engine.job.ExportStore;
import takt.engine.job.JobRecord;
import takt.engine.job.Pack;
import takt.engine.job.Parameter;
import takt.engine.job.StoredFile;
import takt.engine.log.Head;
import takt.engine.log.Manifest;
import takt.runtime.LocalRun;
import takt.store.BlockId;
import takt.store.BlockRef;

/** Writes the packs of a job's latest checkpoint, and describes them. */
final class PackWriter {
  private final JobHistory history;
  private final ExportStore store;
  private final Consumer<String> notices;
  private final JobRecord job;
  private final Head head;
  private final List<Pack> packs = new ArrayList<>();
  private final StoreWindow<Pack> writes = new StoreWindow<>(written -> {});

  /** Not the job's own, so that this export's packs are never another's that aims at the store. */
  private final Pack.Origin origin;

  /** The state that takes the place of the checkpoint, if a replay has made one. */
  private final LocalRun.@Nullable Checkpoint replayed;

  private final long batch;

  PackWriter(
      JobHistory history,
      ExportStore store,
      Consumer<String> notices,
      LocalRun.@Nullable Checkpoint replayed) {
    this.replayed = replayed;
    this.notices = notices;
    this.history = history;
    this.store = store;
    job = history.job();
    head = history.head();
    batch = replayed != null ? replayed.batch() : head.checkpoint().batch();
    origin = new Pack.Origin(new SecureRandom().nextLong(), batch + 1);
  }

  /** A failure leaves no pack, as far as the store still answers. */
  Export write(Exporter.Connectors connectors) throws IOException {
    try (writes) {
      Export export = writeAll(connectors);
      writes.finish();
      return export;
    } catch (IOException | RuntimeException failure) {
      try {
        for (Pack pack : packs) {
          store.delete(pack.name());
        }
      } catch (IOException e) {
        failure.addSuppressed(e);
      }
      throw failure;
    }
  }

  private Export writeAll(Exporter.Connectors connectors) throws IOException {
    Manifest last = history.lineage(batch).get(0);
    if (replayed != null) {
      addState(replayed.chunks());
    } else {
      for (Pack pack : history.packsOf(head.checkpoint().layers())) {
        add(pack, history.bytesOf(pack));
      }
    }
    Code code = job.spec().code();
    byte[] jar = history.jar(code);
    addFile(Pack.JAR, code.jarBlocks(), jar);
    List<Parameter> parameters = new ArrayList<>();
    JobRecord valued = replayed != null ? history.jobFor(batch + 1, head.committed()) : job;
    List<Parameter> dated = Parameter.dated(valued.parameters(), head.committed() + 1);
    for (Parameter each : Parameter.neededFrom(dated, batch + 1)) {
      String value = each.json();
      if (StoredFile.isReference(value)) {
        byte[] file = history.file(value);
        value = Export.fileReference(file);
        addFile(value, StoredFile.of(each.json()).blocks(), file);
      }
      parameters.add(new Parameter(each.name(), value, each.fromBatch()));
    }
    UnaryOperator<String> shortest = shortestAmong(parameters);
    parameters.replaceAll(p -> new Parameter(p.name(), shortest.apply(p.json()), p.fromBatch()));
    packs.replaceAll(p -> new Pack(p.name(), shortest.apply(p.file()), p.blocks(), p.passedOver()));
    Export.Point point =
        Export.Point.after(
            batch, last, connectors.landmarks(job.spec().source(), last.cuts(), notices));
    Export.Contents contents =
        new Export.Contents(
            Export.sumOf(jar), parameters, List.copyOf(packs), connectors.of(job, jar));
    return Export.of(job, head, point, contents, history.isSettled(), System.currentTimeMillis());
  }

  /** Shortens each reference that no other file shares, so that any cluster takes the export. */
  private static UnaryOperator<String> shortestAmong(List<Parameter> values) {
    Map<String, Long> files =
        values.stream()
            .map(Parameter::json)
            .distinct()
            .collect(Collectors.groupingBy(Export::shortReference, Collectors.counting()));
    return value ->
        files.getOrDefault(Export.shortReference(value), 0L) == 1
            ? Export.shortReference(value)
            : value;
  }

  /** The chunks are no blocks of the cluster, and get names only since a pack needs them. */
  private void addState(List<LocalRun.Chunk> chunks) throws IOException {
    int index = 0;
    for (List<LocalRun.Chunk> some : Pack.split(chunks, chunk -> chunk.bytes().length)) {
      List<BlockRef> blocks = new ArrayList<>();
      ByteArrayOutputStream bytes = new ByteArrayOutputStream();
      for (LocalRun.Chunk chunk : some) {
        BlockId id =
            new BlockId(
                job.id(), job.fence(), BlockId.Kind.CHECKPOINT, batch, chunk.group(), index++);
        blocks.add(new BlockRef(id, chunk.bytes().length, Export.checksum(chunk.bytes())));
        bytes.writeBytes(chunk.bytes());
      }
      add(new Pack("", Pack.STATE, blocks, new BitSet()), bytes.toByteArray());
    }
  }

  private void addFile(String file, List<BlockRef> blocks, byte[] bytes) throws IOException {
    if (packs.stream().noneMatch(pack -> pack.file().equals(file))) {
      int start = 0;
      for (Pack pack : Pack.of(file, blocks)) {
        add(pack, Arrays.copyOfRange(bytes, start, start + pack.sizeBytes()));
        start += pack.sizeBytes();
      }
    }
  }

  private void add(Pack unnamed, byte[] bytes) throws IOException {
    Pack pack = unnamed.named(origin);
    packs.add(pack);
    writes.add(
        () -> {
          store.write(pack.name(), bytes);
          return pack;
        });
  }
}
