package takt.engine.worker.batch;

import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import takt.base.Messenger;
import takt.base.Roster;
import takt.engine.commit.CommitNews;
import takt.engine.commit.PartnerNews;
import takt.engine.policy.PairTuning;
import takt.engine.protocol.Members;

/** Sends this worker's partner, if it has one, its {@link PartnerNews}. */
public final class PartnerLink {
  private final AttemptContext context;
  private long copiedThrough = PartnerNews.NONE;
  private int copiedBy = Members.NONE;

  /** Since when a partner has been joining. */
  private long joinsSinceMs = Long.MAX_VALUE;

  PartnerLink(AttemptContext context) {
    this.context = context;
    context.members.onChange(this::noteJoin);
  }

  private void noteJoin() {
    int partner = context.members.partner();
    boolean joins = partner != Members.NONE && context.members.isJoining(partner);
    joinsSinceMs = joins ? Math.min(joinsSinceMs, context.scope.millis()) : Long.MAX_VALUE;
  }

  /**
   * Whether this member is short of CPU time, and has just begun to copy its state to a partner.
   * Its checkpoint then rests, which costs more than the copy, and delays no batch once that is
   * done.
   */
  public boolean copyComesFirst() {
    long forMs = context.scope.millis() - joinsSinceMs;
    return forMs >= 0
        && forMs < PairTuning.COPY_BEFORE_CHECKPOINT_MS
        && context.node.world().cpuUse().leftMillicores() / context.lanes.count()
            < PairTuning.SHORT_MILLICORES;
  }

  void stored(PartnerNews.Stored stored) {
    send(stored, null, PartnerNews.NONE, PartnerNews.NONE);
  }

  void announced(CommitNews news) {
    send(null, news, PartnerNews.NONE, PartnerNews.NONE);
  }

  /**
   * Whether the output that the partner has stored up to a committed batch is known to have all its
   * copies. If not, it asks. What a lost member has stored is left to repair, as without pairs.
   */
  public boolean hasCopiesThrough(long batch) {
    int partner = context.members.partner();
    if (partner == Members.NONE
        || context.members.isJoining(partner)
        || (partner == copiedBy && copiedThrough >= batch)) {
      return true;
    }
    send(null, null, batch, PartnerNews.NONE);
    return false;
  }

  void heard(PartnerNews news) {
    if (news.hasCopiesThrough() != PartnerNews.NONE) {
      copiedThrough = news.hasCopiesThrough();
      copiedBy = news.seat();
    }
    long asked = news.awaitsCopiesThrough();
    if (asked != PartnerNews.NONE && context.puts.outputCopiedThrough(asked)) {
      send(null, null, PartnerNews.NONE, asked);
    }
  }

  private void send(
      PartnerNews.@Nullable Stored stored, @Nullable CommitNews commits, long asked, long copied) {
    int partner = context.members.partner();
    if (partner == Members.NONE) {
      return;
    }
    Roster roster = context.node.coordinators().roster();
    // What a checkpoint waits for must get around a dead link.
    int[] up =
        stored == null && commits == null ? roster.seats(Roster.Standing::answers) : new int[0];
    RandomGenerator random = context.scope.world().random();
    int via = up.length > 2 && random.nextBoolean() ? up[random.nextInt(up.length)] : partner;
    context
        .node
        .messenger()
        .send(
            new Messenger.Route(
                roster.member(partner).address(),
                via == partner || via == context.seat ? null : roster.member(via).address()),
            new PartnerNews(
                context.job.id(),
                context.job.fence(),
                context.seat,
                stored,
                commits,
                asked,
                copied));
  }
}
