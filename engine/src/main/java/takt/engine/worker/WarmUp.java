package takt.engine.worker;

import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.api.connector.Position;
import takt.api.connector.ReaderContext;
import takt.api.connector.SourceReader;
import takt.engine.job.JobSpec;
import takt.engine.job.LoadedJob;
import takt.engine.log.LogReader;
import takt.engine.log.Manifest;
import takt.engine.meta.Scope;
import takt.engine.shuffle.Parcels;
import takt.runtime.Lane;
import takt.runtime.Parcel;
import takt.runtime.Routing;
import takt.runtime.StageResult;
import takt.runtime.Step;

/**
 * Gets a job's code compiled on a worker that comes to it late, before every batch has to wait for
 * that worker. It runs some committed input through a lane of its own, with checkpoints and moves,
 * and throws all of it away. Any failure only ends it early.
 */
final class WarmUp {
  private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);
  private static final long LIMIT_MS = 3000;
  private static final long ENOUGH_RECORDS = 1_500_000;

  /** Less input than this in {@link #BATCHES} is no burden even to cold code. */
  private static final long FEW_RECORDS = 10_000;

  private static final int BATCHES = 16;
  private static final int PARTITIONS = 2;
  private static final int LANES = 8;

  private final Node node;
  private final Scope scope;
  private final JobSpec spec;
  private final LoadedJob code;
  private final Lanes lanes;
  private final long originMs;
  private final Runnable done;
  private final ByteBufAllocator allocator;

  // These belong to the first lane's thread.
  private @Nullable Lane lane;
  private @Nullable SourceReader reader;
  private long records;

  WarmUp(Node node, Scope scope, JobSpec spec, Holdings holdings, long originMs, Runnable done) {
    this.node = node;
    this.scope = scope;
    this.spec = spec;
    this.originMs = originMs;
    this.done = done;
    code = holdings.code();
    lanes = holdings.lanes();
    allocator = scope.world().allocator();
    scope.after(LIMIT_MS, this::finish);
    LogReader log = new LogReader(scope, node.blocks(), spec.id());
    log.read(
        Long.MAX_VALUE,
        result -> {
          if (result instanceof LogReader.NotYet end) {
            long last = end.head().committed();
            long first = Math.max(end.head().firstKept(), last - BATCHES);
            log.readAll(end.head(), first, last, manifests -> run(manifests, 0));
          }
        });
  }

  void close() {
    if (scope.isOpen()) {
      scope.close();
      lanes.change(0, unused -> release());
    }
  }

  private void finish() {
    close();
    done.run();
  }

  /** Rests as long as it works, so that the compiler gets its share of a single core. */
  private void run(List<Manifest> manifests, int turn) {
    long startedMs = scope.millis();
    lanes.run(
        0,
        scope,
        List.of(),
        unused -> manifests.size() > 1 && tryTurn(manifests, turn),
        more -> {
          if (more) {
            scope.after(scope.millis() - startedMs, () -> run(manifests, turn + 1));
          } else {
            finish();
          }
        },
        more -> {});
  }

  /** Returns whether to go on. */
  private boolean tryTurn(List<Manifest> manifests, int turn) {
    int at = turn % (manifests.size() - 1);
    try {
      runBatch(manifests.get(at), manifests.get(at + 1), manifests.get(0).batch() + 1 + turn);
    } catch (IOException | RuntimeException e) {
      LOG.info("Job {} starts here without warming up: {}", spec.name(), e.toString());
      return false;
    }
    return records < ENOUGH_RECORDS && (turn < manifests.size() - 2 || records >= FEW_RECORDS);
  }

  private void runBatch(Manifest before, Manifest manifest, long batch) throws IOException {
    List<Position> from = someCuts(before);
    List<Position> to = someCuts(manifest);
    if (reader == null) {
      reader = code.source().open(to, new ReaderContext(originMs, node.clock()::millis, () -> {}));
    }
    if (lane == null) {
      lane = newLane();
    }
    SourceReader input = reader;
    Step step = new Step(batch, spec.settings().intervalMs(), before.carry(), Map.of());
    StageResult result =
        lane.runFirst(
            step,
            sinks -> {
              for (int i = 0; i < Math.min(from.size(), to.size()); i++) {
                if (to.get(i).offset() > from.get(i).offset()) {
                  input.reread(from.get(i), to.get(i), sinks.apply(to.get(i).partition()));
                }
              }
            });
    records += result.records();
    result.rows().release();
    for (int stage = 1; stage < code.program().stages(step.carry()).size(); stage++) {
      List<Parcel> parcels = result.parcels();
      try {
        result = lane.run(step, stage, parcels);
        result.rows().release();
      } finally {
        Parcels.release(parcels);
      }
    }
    lane.committed(batch);
    saveOrMove(lane, batch);
  }

  /** In each cycle, batches run beside a checkpoint, and then some groups leave and come back. */
  private void saveOrMove(Lane on, long batch) {
    long place = batch % 8;
    if (place == 0) {
      on.beginCheckpoint(batch, -1);
    } else if (place < 4) {
      on.continueCheckpoint((group, chunk) -> chunk.release());
    } else {
      on.abandonCheckpoint();
      for (int group = (int) batch & 63; group < spec.settings().keyGroups(); group += 64) {
        List<Parcel> chunks = new ArrayList<>();
        on.handOver(group, (its, chunk) -> chunks.add(new Parcel(its, chunk)));
        chunks.forEach(chunk -> on.restore(chunk.lane(), chunk.bytes()));
        Parcels.release(chunks);
      }
    }
  }

  private Lane newLane() {
    int keyGroups = spec.settings().keyGroups();
    BitSet all = new BitSet();
    all.set(0, keyGroups);
    Lane made = Lanes.newLane(spec, code, allocator);
    int[] laneOfGroup = IntStream.range(0, keyGroups).map(group -> group % LANES).toArray();
    made.assign(all, new Routing(laneOfGroup, LANES), false);
    return made;
  }

  private static List<Position> someCuts(Manifest manifest) {
    return manifest.cuts().stream()
        .sorted(Comparator.comparingInt(Position::partition))
        .limit(PARTITIONS)
        .toList();
  }

  private void release() {
    if (lane != null) {
      lane.close();
      lane = null;
    }
    try {
      if (reader != null) {
        reader.close();
      }
    } catch (IOException e) {
      LOG.warn("A reader of the source did not close cleanly", e);
    }
  }
}
