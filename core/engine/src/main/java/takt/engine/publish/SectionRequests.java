package takt.engine.publish;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Logs.Spread;
import takt.engine.meta.Scope;
import takt.engine.policy.PublishTuning;
import takt.engine.publish.CommittedBatch.Piece;
import takt.engine.publish.GatherPlan.Sections;
import takt.store.BlockRef;

/**
 * Sees to it that each block which a {@link BatchPass} lacks is accounted for exactly once: by
 * sections, or by being left to the pass. A gatherer that falls silent has a {@linkplain
 * GatherPlan#standIn stand-in}, at last this worker itself. So the stage decides how fast a batch
 * is published, and never whether.
 */
final class SectionRequests {
  /** Blocks of one group that a gatherer has been asked about. */
  private static final class Request {
    final GatherPlan.Blocks of;

    /** All who may be at work on its next instalment. The first answer counts. */
    final Set<String> atWork = new LinkedHashSet<>();

    int looksSinceReminder;
    int gatherersTried;
    String gatherer = "";
    int looks;
    long answers;

    /** Whether its next instalment has yet to be asked for. */
    boolean isDue;

    /** The last that was taken; null before the first. */
    GatherPlan.@Nullable Instalment taken;

    Request(GatherPlan.Blocks of) {
      this.of = of;
    }

    long from() {
      return taken == null ? 0 : taken.next();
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
  private final Consumer<Throwable> failed;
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
    failed = context.failed();
    spread = context.openLogs().usualSpread(output.whole().batch(), output.whole().records());
    mostBytes = context.openLogs().mostSplitBytes() / 2;
  }

  void begin(List<Piece> pieces) {
    for (Piece piece : pieces) {
      if (piece.block() != null && spread.equals(piece.spread())) {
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
    long roomBytes = limitBytes - requests.values().stream().mapToLong(this::bytesOnTheWay).sum();
    Set<BlockRef> asked = new HashSet<>();
    for (Request request : requests.values()) {
      asked.addAll(request.of.refs());
      if (request.isDue && roomBytes > 0) {
        request.isDue = false;
        request.looks = 0;
        request.looksSinceReminder = 0;
        request.atWork.clear();
        roomBytes -= bytesOnTheWay(request);
        ask(request, false);
      }
    }
    GatherPlan stage = gatherers.stage();
    Map<Integer, List<BlockRef>> unasked = new TreeMap<>();
    for (BlockRef block : lacking.keySet()) {
      if (!asked.contains(block) && !requests.containsKey(stage.groupOf(block))) {
        unasked.computeIfAbsent(stage.groupOf(block), group -> new ArrayList<>()).add(block);
      }
    }
    for (var group : unasked.entrySet()) {
      if (roomBytes > 0) {
        Request request = new Request(firstOf(group.getValue()));
        requests.put(group.getKey(), request);
        roomBytes -= bytesOnTheWay(request);
        askNextGatherer(request);
      }
    }
    if (lacking.isEmpty() && scope.isOpen()) {
      scope.close();
      gatherers.end(output.whole().batch());
    }
  }

  private long bytesOnTheWay(Request request) {
    return request.isDue ? 0 : Math.min(request.of.sizeBytes(), 2 * mostBytes);
  }

  /** Every owner cuts a large group alike, so that a gatherer splits each part once. */
  private GatherPlan.Blocks firstOf(List<BlockRef> group) {
    int count = 1;
    for (long bytes = group.get(0).sizeBytes();
        count < group.size() && bytes + group.get(count).sizeBytes() <= mostBytes;
        count++) {
      bytes += group.get(count).sizeBytes();
    }
    return new GatherPlan.Blocks(
        output.whole().batch(), spread, List.copyOf(group.subList(0, count)));
  }

  private void heard(Sections sections) {
    List<BlockRef> refs = sections.of().refs();
    if (!sections.of().spread().equals(spread) || !lacking.keySet().containsAll(refs)) {
      return;
    }
    GatherPlan.Instalment part = sections.part();
    Request request =
        requests.values().stream()
            .filter(each -> each.of.equals(sections.of()))
            .findAny()
            .orElse(null);
    if (part.isAll()) {
      takeAll(sections);
    } else if (request != null && request.from() == part.from()) {
      takeNext(request, sections);
    }
  }

  private void takeAll(Sections sections) {
    List<BlockRef> refs = sections.of().refs();
    if (requests.values().stream()
        .anyMatch(each -> each.taken != null && !Collections.disjoint(each.of.refs(), refs))) {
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

  private void takeNext(Request request, Sections sections) {
    GatherPlan.Instalment part = sections.part();
    if (sections.isRefusal()
        || (request.taken != null && request.taken.content() != part.content())) {
      failed.accept(
          new IOException(
              "the rest of block "
                  + request.of.refs().get(0).id()
                  + " could not be split, or it was made again"));
      return;
    }
    request.taken = part;
    request.isDue = true;
    if (part.next() == GatherPlan.END) {
      request.of.refs().forEach(lacking::remove);
      dropAnswered();
    }
    taken.accept(sections);
  }

  private void leave(List<BlockRef> refs) {
    refs.forEach(block -> left.accept(lacking.remove(block)));
    dropAnswered();
  }

  /** What is left of a request that was answered in part is asked for anew. */
  private void dropAnswered() {
    requests.values().removeIf(request -> !lacking.keySet().containsAll(request.of.refs()));
  }

  /**
   * Looks are counted, and not the time, so that a slow owner does not blame its gatherers. One
   * that answers other requests is only busy, and asking often or elsewhere would add to an
   * overload. But all who were asked are reminded now and then: a request may be lost, and a
   * gatherer drops work that nobody seems to want.
   */
  private void look() {
    for (Request request : requests.values()) {
      long answers = gatherers.answersFrom(request.gatherer);
      if (!request.isDue && ++request.looksSinceReminder == PublishTuning.REMINDER_LOOKS) {
        request.looksSinceReminder = 0;
        request.atWork.forEach(gatherer -> send(request, gatherer, true));
      }
      if (request.isDue || answers != request.answers) {
        request.answers = answers;
        continue;
      }
      long patience =
          (PublishTuning.GATHERER_LOOKS + request.of.sizeBytes() / PublishTuning.BYTES_A_LOOK)
              * Math.min(request.gatherersTried, 2);
      if (++request.looks >= patience) {
        gatherers.gaveUpOn(request.gatherer);
        askNextGatherer(request);
      } else {
        ask(request, true);
      }
    }
    changed.run();
  }

  private void askNextGatherer(Request request) {
    GatherPlan stage = gatherers.stage();
    int group = stage.groupOf(request.of.refs().get(0));
    int untried = stage.standIns();
    do {
      request.gatherer = stage.standIn(group, request.gatherersTried++);
    } while (gatherers.isSilent(request.gatherer) && untried-- > 0);
    request.looks = 0;
    ask(request, false);
  }

  private void ask(Request request, boolean again) {
    request.answers = gatherers.answersFrom(request.gatherer);
    request.atWork.add(request.gatherer);
    send(request, request.gatherer, again);
  }

  private void send(Request request, String gatherer, boolean again) {
    GatherPlan stage = gatherers.stage();
    int group = stage.groupOf(request.of.refs().get(0));
    int groupSize = 0;
    for (Piece piece : output.pieces()) {
      groupSize += piece.block() != null && stage.groupOf(piece.block()) == group ? 1 : 0;
    }
    gatherers.ask(gatherer, request.of, request.from(), output.whole().records(), groupSize, again);
  }
}
