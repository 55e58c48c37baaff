package takt.engine.recompute;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import takt.base.Fence;
import takt.base.MessageCodec;
import takt.base.Messenger;
import takt.base.Roster;
import takt.engine.job.JobRecord;
import takt.engine.log.Owners;
import takt.engine.meta.Scope;
import takt.engine.policy.Intervals;
import takt.engine.policy.RecomputeTuning;
import takt.engine.protocol.AttemptLayout;
import takt.engine.protocol.AttemptStart;
import takt.engine.protocol.RoutePlaces;
import takt.engine.recompute.RecomputeMessages.Answer;
import takt.engine.recompute.RecomputeMessages.Dismiss;
import takt.engine.recompute.RecomputeMessages.Invite;
import takt.engine.recompute.RecomputeMessages.Trouble;
import takt.store.BlockRef;
import takt.store.placement.Shelves;

/** The workers of one try of a recomputation, as its leader sees them. */
final class RecomputeTeam {
  /**
   * The state that a try starts from.
   *
   * @param revision of the batch after it
   * @param owners packed {@link Owners} of a batch soon after it, or empty
   */
  record Origin(AttemptStart.Point point, int revision, List<BlockRef> chunks, byte[] owners) {}

  /** Hears of a trouble, and of the seat that had it. */
  interface Listener {
    void troubled(Trouble trouble, int seat);
  }

  private final RecomputeContext recomputeContext;
  private final RecomputeParts parts;
  private final Scope scope;
  private final Roster roster;
  private final Fence fence;
  private final AttemptLayout layout;
  private final Listener listener;
  private final RecomputePart root;
  private final Map<Integer, Invite> unanswered = new TreeMap<>();
  private final long begunAtMs;
  private int reviews;

  /**
   * @param trying contains what the listeners throw
   * @param takers a seat for each key group, in rising order
   */
  RecomputeTeam(
      Scope trying,
      RecomputeContext recomputeContext,
      RecomputeParts parts,
      JobRecord job,
      int[] takers,
      Origin origin,
      Consumer<RecomputeMessages.Outcome> onOutcome,
      Listener listener) {
    this.recomputeContext = recomputeContext;
    this.parts = parts;
    this.listener = listener;
    scope = trying.child();
    begunAtMs = scope.millis();
    roster = recomputeContext.roster().get();
    fence = RecomputeParts.newFence(recomputeContext.world().random());
    layout = layOut(job, takers, origin.owners());
    byte[] packed = MessageCodec.pack(layout);
    Map<Integer, List<BlockRef>> chunks =
        origin.chunks().stream()
            .collect(
                Collectors.groupingBy(c -> layout.placeOfGroup(Shelves.groupOf(c.id().shelf()))));
    JobRecord own = job.withFence(fence);
    for (int seat : layout.places()) {
      AttemptStart.Point all = origin.point();
      AttemptStart.Point base =
          new AttemptStart.Point(
              all.batch(),
              all.carry(),
              all.cuts().stream()
                  .filter(c -> layout.placeOfPartition(c.partition()) == seat)
                  .toList());
      List<BlockRef> its = chunks.getOrDefault(seat, List.of());
      unanswered.put(
          seat,
          new Invite(
              own,
              roster.version(),
              packed,
              origin.revision(),
              base,
              its,
              origin.owners(),
              seat + 1));
    }
    Invite here = requireNonNull(unanswered.remove(recomputeContext.seat()));
    root =
        requireNonNull(
            parts.join(Messenger.Route.to(recomputeContext.messenger().address()), here));
    root.atRoot(scope.guarded(onOutcome));
    invite();
    scope.every(Intervals.SLOW_LOOK_MS, this::review);
  }

  Fence fence() {
    return fence;
  }

  int size() {
    return layout.places().length;
  }

  void lead(RecomputeMessages.Round round) {
    root.lead(round);
  }

  void heard(Answer answer) {
    if (scope.isOpen() && answer.fence().equals(fence)) {
      unanswered.remove(answer.seat());
      Trouble trouble = answer.trouble();
      if (trouble != null) {
        scope.run(() -> listener.troubled(trouble, answer.seat()));
      }
    }
  }

  void close() {
    scope.close();
    parts.dismiss(fence);
    for (int seat : layout.places()) {
      recomputeContext.messenger().send(roster.member(seat).address(), new Dismiss(fence));
    }
  }

  /**
   * Key groups that ran together stay together where they can, since each such set needs a lane.
   */
  private AttemptLayout layOut(JobRecord job, int[] takers, byte[] owners) {
    int keyGroups = job.spec().settings().keyGroups();
    int[] ranOn = owners.length > 0 ? Owners.unpack(owners).seatOfGroup() : new int[keyGroups];
    List<Integer> groups =
        IntStream.range(0, keyGroups).boxed().sorted(Comparator.comparing(g -> ranOn[g])).toList();
    int[] laneOfGroup = new int[keyGroups];
    BitSet seats = new BitSet();
    seats.set(recomputeContext.seat());
    for (int i = 0; i < keyGroups; i++) {
      int seat = takers[i];
      laneOfGroup[groups.get(i)] = seat * keyGroups + groups.get(i);
      seats.set(seat);
    }
    int[] ranked = seats.stream().toArray();
    RoutePlaces places = RoutePlaces.of(roster, ranked, job.spec().settings().shuffling());
    int leader = Arrays.binarySearch(ranked, recomputeContext.seat());
    return new AttemptLayout(
        ranked, places.places(), places.columns(), leader, keyGroups, laneOfGroup, new BitSet());
  }

  /** Every other time through a third worker, in case a link is dead. */
  private void invite() {
    int[] seats = layout.places();
    String third = roster.member(seats[reviews / 2 % seats.length]).address();
    unanswered.forEach(
        (seat, invite) ->
            recomputeContext
                .messenger()
                .send(
                    new Messenger.Route(
                        roster.member(seat).address(), reviews % 2 == 0 ? null : third),
                    invite));
  }

  private void review() {
    reviews++;
    Roster now = recomputeContext.roster().get();
    boolean isOverdue = scope.millis() - begunAtMs >= RecomputeTuning.SILENT_MS;
    for (int seat : layout.places()) {
      Roster.Member member = roster.member(seat);
      if (now.member(seat).incarnation() != member.incarnation()) {
        listener.troubled(
            new Trouble(Trouble.Kind.OTHER_WORKERS, member.id() + " restarted", -1), -1);
        return;
      }
      if (isOverdue && unanswered.containsKey(seat)) {
        listener.troubled(
            new Trouble(Trouble.Kind.OTHER_WORKERS, member.id() + " does not answer", seat), seat);
        return;
      }
    }
    invite();
  }
}
