package takt.runtime.plan;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import takt.api.KeyedStream.Handler;
import takt.api.StateSpec;
import takt.runtime.codec.Codec;
import takt.runtime.codec.Shapes;
import takt.runtime.collect.CollectionLayout;
import takt.runtime.collect.KeyCollections;
import takt.runtime.exec.Operator;
import takt.runtime.exec.StateCell;
import takt.runtime.exec.Template;
import takt.runtime.exec.TypedCell;
import takt.runtime.shuffle.Edge;
import takt.runtime.state.StoreShape;
import takt.runtime.time.ProcessInput;
import takt.runtime.time.ProcessLoop;
import takt.runtime.time.TimeFeedback;
import takt.runtime.time.Timers;

/** Adds a keyed operator that has timers, lists or maps, or two inputs. */
final class Processing {
  private Processing() {}

  /**
   * @param handlers one for each stream
   * @param onTimer null if the operator has no timers
   */
  static <R> Flow<R> add(
      List<KeyedFlow<?, ?>> streams,
      List<Handler<?, ?, ?, R>> handlers,
      @Nullable Handler<?, ?, ?, R> onTimer,
      StateSpec<?> spec,
      Class<R> type) {
    Definition job = streams.get(0).input().job;
    if (onTimer != null) {
      job.showsWatermark = true;
      streams.forEach(stream -> job.sourcesOfTimers |= stream.input().trail.sources());
    }
    return add(streams, handlers, onTimer, spec, job.codecs.of(spec.type()), type);
  }

  /** As above, for a state whose class does not say how it is encoded. */
  @SuppressWarnings("unchecked")
  static <R> Flow<R> add(
      List<KeyedFlow<?, ?>> streams,
      List<Handler<?, ?, ?, R>> handlers,
      @Nullable Handler<?, ?, ?, R> onTimer,
      StateSpec<?> spec,
      Codec stateCodec,
      Class<R> type) {
    Definition job = streams.get(0).input().job;
    int phase = streams.get(0).input().phase;
    int stage = 1 + streams.stream().mapToInt(stream -> stream.input().stage).max().orElseThrow();
    Codec keyCodec = streams.get(0).keyCodec();
    StoreShape shape = job.addStore(StoreShape.keyed(spec, keyCodec.type, stateCodec.type));
    List<StoreShape> timerShapes = onTimer == null ? List.of() : addTimerStores(job, shape);

    List<CollectionLayout> layouts =
        streams.stream()
            .flatMap(stream -> stream.collections().stream())
            .distinct()
            .map(each -> new CollectionLayout(each, keyCodec.type, job.codecs, job.semantics))
            .toList();
    for (CollectionLayout layout : layouts) {
      job.addStore(layout.shapes().get(0));
      layout.shapes().stream().skip(1).forEach(job::addOwnStore);
    }

    List<Edge> edges = new ArrayList<>();
    streams.forEach(stream -> edges.add(stream.connect(job.nextSite(phase, stage))));
    Meeting meeting =
        Meeting.ofEdges(
            job.semantics, job.meetings++, edges.get(0).id(), edges.get(edges.size() - 1).id());
    List<ProcessInput> inputs = new ArrayList<>();
    for (int i = 0; i < streams.size(); i++) {
      inputs.add(
          new ProcessInput(
              edges.get(i),
              i == 0 ? meeting.firstMark() : meeting.secondMark(),
              streams.get(i).input().codec(),
              (Handler<Object, Object, Object, Object>) handlers.get(i)));
    }
    SourceTrail trail =
        streams.stream()
            .map(each -> each.input().trail)
            .reduce(SourceTrail::connectedWith)
            .orElseThrow();
    Flow<R> next = new Flow<>(job, type, phase, stage, true, trail);
    var out = next.fanout();
    var cells = new Template<>(StateCell.class, TypedCell.class, stateCodec);
    var loops = new Template<>(Operator.Task.class, ProcessLoop.class);
    job.addOperator(
        phase,
        stage,
        spec.name(),
        lane -> {
          var store = lane.state().addKeyed(shape, keyCodec.type, stateCodec.type);
          Timers timers =
              onTimer == null
                  ? null
                  : new Timers(
                      lane,
                      spec.name(),
                      inputs.get(0).edge(),
                      timerShapes,
                      keyCodec.type,
                      job.timedSources != 0);
          StateCell cell = cells.make(store);
          KeyCollections collections = layouts.isEmpty() ? null : new KeyCollections(lane, layouts);
          if (collections != null) {
            cell.offer(collections::get);
          }
          return loops.make(
              lane, inputs, keyCodec, store, cell, out.apply(lane), timers, onTimer, collections);
        });
    return next;
  }

  private static List<StoreShape> addTimerStores(Definition job, StoreShape state) {
    job.setFeedback(TimeFeedback.INSTANCE);
    String value = Shapes.describe(Timers.VALUE);
    return List.of("/event-timers", "/clock-timers").stream()
        .map(kind -> new StoreShape(state.name() + kind, state.key(), value, StateSpec.NEVER))
        .map(job::addOwnStore)
        .toList();
  }
}
