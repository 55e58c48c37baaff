package takt.engine.worker;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import takt.engine.meta.Countdown;
import takt.engine.plan.Start;
import takt.engine.policy.RecoveryTuning;
import takt.engine.shuffle.Keys;
import takt.engine.shuffle.Parcels;
import takt.runtime.Lane;
import takt.runtime.Parcel;
import takt.store.BlockRef;
import takt.store.Shelves;

/**
 * Brings a worker's lanes to the state that an attempt starts from: hands groups over, takes others
 * in, and loads checkpoints.
 */
final class Preparation {
  private final Site site;

  /** Handed-over state, which a taker may ask for again until the first batch is committed. */
  private final List<Parcel> given = new ArrayList<>();

  private final Deque<Deque<BlockRef>> toLoad = new ArrayDeque<>();

  Preparation(Site site) {
    this.site = site;
  }

  /**
   * Calls back once every lane has all its state.
   *
   * @param checkpoint one that an earlier attempt began
   */
  void run(@Nullable CheckpointTaker checkpoint, Runnable done) {
    Runnable part = Countdown.of(3, () -> site.lanes.afterAll(site.scope.guard(done)));
    BitSet arriving = (BitSet) site.layout.rebuilt().clone();
    site.start.moves().stream()
        .filter(move -> move.toSeat() == site.seat)
        .forEach(move -> arriving.set(move.group()));
    if (checkpoint != null) {
      checkpoint.forget(site.layout.rebuilt());
      site.start.moves().stream()
          .filter(move -> move.fromSeat() == site.seat)
          .forEach(
              move -> checkpoint.finish(site, site.holdings.laneOf(move.group()), move.group()));
    }
    give();
    site.holdings.begin(site.job.fence(), site.groups, arriving);
    take(part);
    load(part);
    part.run();
  }

  void release() {
    Parcels.release(given);
    given.clear();
  }

  /** A handover travels as one frame, whose parcels are chunks under their group's number. */
  private void give() {
    Map<Integer, List<Start.Move>> byTaker =
        site.start.moves().stream()
            .filter(move -> move.fromSeat() == site.seat)
            .collect(Collectors.groupingBy(Start.Move::toSeat, TreeMap::new, Collectors.toList()));
    byTaker.forEach(
        (taker, moves) -> {
          List<Parcel> chunks = new ArrayList<>();
          Runnable one =
              Countdown.of(
                  moves.size(),
                  () ->
                      site.mail.send(
                          site.mail.routes().rankOfSeat(taker),
                          handoverKey(),
                          chunks,
                          new byte[0]));
          for (Start.Move move : moves) {
            site.lanes.run(
                site.holdings.laneOf(move.group()),
                site.scope,
                List.of(),
                lane -> handOver(lane, move.group()),
                made -> {
                  given.addAll(made);
                  chunks.addAll(made);
                  one.run();
                },
                Parcels::release);
          }
        });
  }

  private static List<Parcel> handOver(Lane lane, int group) {
    List<Parcel> chunks = new ArrayList<>();
    lane.handOver(group, (its, chunk) -> chunks.add(new Parcel(its, chunk)));
    return chunks;
  }

  private void take(Runnable done) {
    int[] givers =
        site.start.moves().stream()
            .filter(move -> move.toSeat() == site.seat)
            .mapToInt(move -> site.mail.routes().rankOfSeat(move.fromSeat()))
            .distinct()
            .toArray();
    site.mail.expect(
        handoverKey(),
        givers,
        arrived -> {
          arrived
              .frames()
              .forEach(frame -> frame.parcels().forEach(chunk -> restore(chunk, () -> {})));
          done.run();
        });
  }

  private void load(Runnable done) {
    Map<Integer, Deque<BlockRef>> byGroup = new TreeMap<>();
    if (site.start.rebuild() != null) {
      site.start
          .rebuild()
          .chunks()
          .forEach(
              chunk ->
                  byGroup
                      .computeIfAbsent(
                          Shelves.groupOf(chunk.id().shelf()), group -> new ArrayDeque<>())
                      .add(chunk));
    }
    toLoad.addAll(byGroup.values());
    int fetchers = Math.min(toLoad.size(), RecoveryTuning.FETCHES_A_LANE * site.lanes.count());
    Runnable one = Countdown.of(fetchers, done);
    for (int i = 0; i < fetchers; i++) {
      loadNext(toLoad.remove(), one);
    }
  }

  /** Loads a group's chunks in order, and then takes on another group. */
  private void loadNext(Deque<BlockRef> chunks, Runnable done) {
    Deque<BlockRef> rest = chunks.isEmpty() ? toLoad.poll() : chunks;
    if (rest == null) {
      done.run();
      return;
    }
    BlockRef chunk = rest.remove();
    site.scope.fetch(
        site.node.blocks(),
        chunk,
        bytes ->
            restore(
                new Parcel(Shelves.groupOf(chunk.id().shelf()), bytes),
                () -> loadNext(rest, done)));
  }

  private void restore(Parcel chunk, Runnable done) {
    int group = chunk.lane();
    site.lanes.run(
        site.laneOfGroup(group),
        site.scope,
        List.of(chunk),
        lane -> {
          if (site.start.rebuild() != null) {
            lane.restoresAfter(
                site.start.rebuild().checkpoint().batch(),
                site.start.job().spec().settings().intervalMs());
          }
          lane.restore(group, chunk.bytes().duplicate());
          return true;
        },
        restored -> done.run(),
        restored -> {});
  }

  private long handoverKey() {
    return Keys.handover(site.start.committed().batch() + 1);
  }
}
