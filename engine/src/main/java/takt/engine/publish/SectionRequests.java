package takt.engine.publish;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Logs.Spread;
import takt.engine.meta.Scope;
import takt.engine.policy.PublishTuning;
import takt.engine.publish.CommittedBatch.Piece;
import takt.engine.publish.Stage.Sections;
import takt.store.BlockRef;

/**
 * Sees to it that each block which a {@link BatchPass} lacks is accounted for exactly once: by
 * sections, or by being left to the pass. It asks a group's own gatherer, then the next group's,
 * and then gives up. So the stage decides how fast a batch is published, and never whether.
 */
final class SectionRequests {
  /** Blocks of one group that a gatherer has been asked about. */
  private static final class Request {
    final Stage.Blocks of;
    int gatherersTried;
    String gatherer = "";
    int looks;

    Request(Stage.Blocks of) {
      this.of = of;
    }
  }

  private final Scope scope;
  private final Gatherers gatherers;
  private final CommittedBatch output;
  private final Spread spread;
  private final long mostBytes;
  private final Consumer<Sections> taken;
  private final Consumer<Piece> left;
  private final Runnable changed;
  private final Map<BlockRef, Piece> lacking = new LinkedHashMap<>();

  /** At most one for each group. */
  private final Map<Integer, Request> requests = new TreeMap<>();

  /**
   * @param changed called after pieces were left, unless in the course of a call from outside
   */
  SectionRequests(
      BatchPass.Context context,
      Gatherers gatherers,
      CommittedBatch output,
      Consumer<Sections> taken,
      Consumer<Piece> left,
      Runnable changed) {
    scope = context.scope().child();
    this.gatherers = gatherers;
    this.output = output;
    this.taken = taken;
    this.left = left;
    this.changed = changed;
    spread = context.openLogs().usualSpread(output.whole().batch(), output.whole().records());
    mostBytes = context.openLogs().mostSplitBytes() / 2;
  }

  void begin(List<Piece> pieces) {
    for (Piece piece : pieces) {
      if (piece.block() != null
          && spread.equals(piece.spread())
          && piece.sizeBytes() <= mostBytes) {
        lacking.put(piece.block(), piece);
      } else {
        left.accept(piece);
      }
    }
    gatherers.begin(output.whole().batch(), this::heard);
    scope.every(PublishTuning.GATHERER_LOOK_MS, this::look);
  }

  @Nullable BlockRef anyLacking() {
    return lacking.isEmpty() ? null : lacking.keySet().iterator().next();
  }

  /** Asks for what is lacking and not yet asked for, while less than this much is on its way. */
  void askWithin(long limitBytes) {
    long roomBytes = limitBytes - requests.values().stream().mapToLong(r -> r.of.sizeBytes()).sum();
    Stage stage = gatherers.stage();
    Map<Integer, List<BlockRef>> unasked = new TreeMap<>();
    for (BlockRef block : lacking.keySet()) {
      if (!requests.containsKey(stage.groupOf(block))) {
        unasked.computeIfAbsent(stage.groupOf(block), group -> new ArrayList<>()).add(block);
      }
    }
    for (var group : unasked.entrySet()) {
      if (roomBytes > 0) {
        Request request = new Request(firstOf(group.getValue()));
        requests.put(group.getKey(), request);
        roomBytes -= request.of.sizeBytes();
        askNextGatherer(request);
      }
    }
    if (lacking.isEmpty() && scope.isOpen()) {
      scope.close();
      gatherers.end(output.whole().batch());
    }
  }

  /** Every owner cuts a large group alike, so that a gatherer splits each part once. */
  private Stage.Blocks firstOf(List<BlockRef> group) {
    int count = 0;
    for (long bytes = 0;
        count < group.size() && bytes + group.get(count).sizeBytes() <= mostBytes;
        count++) {
      bytes += group.get(count).sizeBytes();
    }
    return new Stage.Blocks(output.whole().batch(), spread, List.copyOf(group.subList(0, count)));
  }

  private void heard(Sections sections) {
    List<BlockRef> refs = sections.of().refs();
    if (!sections.of().spread().equals(spread) || !lacking.keySet().containsAll(refs)) {
      return;
    }
    if (sections.isRefusal()) {
      leave(refs);
      scope.execute(changed);
    } else {
      refs.forEach(lacking::remove);
      dropAnswered();
      taken.accept(sections);
    }
  }

  private void leave(List<BlockRef> refs) {
    refs.forEach(block -> left.accept(lacking.remove(block)));
    dropAnswered();
  }

  /** What is left of a request that was answered in part is asked for anew. */
  private void dropAnswered() {
    requests.values().removeIf(request -> !lacking.keySet().containsAll(request.of.refs()));
  }

  /** Looks are counted, and not the time, so that a slow owner does not blame its gatherers. */
  private void look() {
    for (Request request : List.copyOf(requests.values())) {
      request.looks++;
      if (request.looks >= PublishTuning.GATHERER_LOOKS * request.gatherersTried) {
        gatherers.gaveUpOn(request.gatherer);
        askNextGatherer(request);
      } else {
        ask(request, true);
      }
    }
    changed.run();
  }

  private void askNextGatherer(Request request) {
    Stage stage = gatherers.stage();
    int group = stage.groupOf(request.of.refs().get(0));
    while (request.gatherersTried < Math.min(2, stage.groups())) {
      request.gatherer = stage.gatherer((group + request.gatherersTried++) % stage.groups());
      request.looks = 0;
      if (!gatherers.isSilent(request.gatherer)) {
        ask(request, false);
        return;
      }
    }
    leave(request.of.refs());
  }

  private void ask(Request request, boolean again) {
    Stage stage = gatherers.stage();
    int group = stage.groupOf(request.of.refs().get(0));
    int groupSize = 0;
    for (Piece piece : output.pieces()) {
      groupSize += piece.block() != null && stage.groupOf(piece.block()) == group ? 1 : 0;
    }
    gatherers.ask(request.gatherer, request.of, output.whole().records(), groupSize, again);
  }
}
