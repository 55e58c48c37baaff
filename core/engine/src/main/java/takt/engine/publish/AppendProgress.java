package takt.engine.publish;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import takt.api.connector.LogException;
import takt.api.connector.LogSink;
import takt.api.connector.Logs.Tip;
import takt.api.connector.RestorableLogs.Extension;
import takt.base.Fence;
import takt.base.Metastore;
import takt.base.Since;
import takt.base.StoredFormat;

/**
 * How far a sink's logs are known to be filled. They may in fact hold more.
 *
 * @param plan as the sink gave it when it was first opened, or last extended
 * @param firstBatch the first batch that the sink takes
 * @param tips for each log, from where to look for its end
 * @param losses how often a log was found to have lost entries before the mark
 * @param refilling whether the logs have yet to show, since the last such loss, that they have all
 *     those entries. Meanwhile retention removes nothing.
 * @param notices for each log the latest attempt of which a {@link WriterNotice} was given
 * @param runStart the earliest that is known since the job was submitted or resumed
 * @param identities those that the tips have. Many share one, and it is a third of a tip's bytes.
 * @param seam present if the job has taken the sink over
 */
public record AppendProgress(
    String plan,
    long firstBatch,
    Mark mark,
    List<StoredTip> tips,
    @Since(2) long losses,
    @Since(2) boolean refilling,
    @Since(2) long[] notices,
    @Since(2) @Nullable Start runStart,
    @Since(2) long[] identities,
    @Since(3) @Nullable Seam seam) {
  public static final StoredFormat<AppendProgress> FORMAT =
      new StoredFormat<>("progress of logs", 3, AppendProgress.class);

  /** What a log takes of the stored progress while its offsets are below 2^41. */
  private static final int BYTES_A_LOG = 36;

  /** Leaves room for the other fields, and for the {@code Published} in the same write. */
  private static final int MOST_BYTES = Metastore.MAX_WRITE_BYTES - 10_000;

  /** Only heads of this attempt, or of later ones, name batches after {@code inheritedThrough}. */
  public record Start(long attempt, long inheritedThrough) {}

  /**
   * What a restored job has found at its {@link Takeover}.
   *
   * @param listed how many entries the last log had, or -1 until that is known
   * @param aloneFrom the first batch of which the original job can write no row
   */
  public record Seam(long listed, long aloneFrom) {}

  /**
   * A {@link Tip} as it is stored.
   *
   * @param identity an index of the identities; in version 1, which has none, the identity itself
   */
  public record StoredTip(
      long entries,
      long offset,
      long identity,
      long expired,
      @Since(2) long lastEnd,
      @Since(2) int era) {
    static StoredTip of(Tip tip, long identity) {
      return new StoredTip(
          tip.entries(), tip.offset(), identity, tip.expired(), tip.lastEnd(), tip.era());
    }
  }

  /**
   * The boundary before a batch, as users count them.
   *
   * @param entries how many each log has before it
   */
  public record Mark(long nextBatch, long[] entries) {
    long listed() {
      return entries[entries.length - 1];
    }

    Mark after(PreparedAppend step) {
      return across(step, step.nextBatch(), 1);
    }

    Mark before(PreparedAppend step) {
      return across(step, step.output().whole().batch(), -1);
    }

    private Mark across(PreparedAppend step, long batch, int sign) {
      long[] sums = new long[entries.length];
      Arrays.setAll(sums, log -> entries[log] + sign * step.counts()[log]);
      // The last log lists whole batches, with one entry for each batch or run of empty ones.
      sums[sums.length - 1] += sign;
      return new Mark(batch, sums);
    }
  }

  /** Throws if the progress would outgrow its entry in the metastore as the logs fill. */
  static AppendProgress opening(String plan, long firstBatch, List<Tip> tips) throws LogException {
    Mark mark = new Mark(firstBatch, new long[tips.size()]);
    long[] none = {};
    AppendProgress opening =
        new AppendProgress(plan, firstBatch, mark, List.of(), 0, false, none, null, none, null)
            .withTips(tips);
    long planBytes = plan.getBytes(UTF_8).length;
    long bytes = planBytes + (long) BYTES_A_LOG * tips.size() + 12L * opening.identities.length;
    if (bytes > MOST_BYTES) {
      throw new LogException(
          LogException.Kind.LOST,
          "the sink has %d logs and a plan of %d bytes, so its progress needs %d bytes; the limit is %d."
              .formatted(tips.size(), planBytes, bytes, MOST_BYTES),
          "Submit the job with a sink of fewer logs.");
    }
    return opening;
  }

  /** An archived job's progress, as its restored job starts with it. */
  public AppendProgress bequeathed() {
    return new AppendProgress(
        plan,
        mark.nextBatch(),
        mark,
        tips,
        0,
        false,
        new long[0],
        null,
        identities,
        new Seam(-1, Long.MAX_VALUE));
  }

  /** A restored job's progress, which begins where the sink's listing was found to end. */
  AppendProgress takenOverAt(Mark end, long unlistedBatches) {
    Seam next = awaitsSeam() ? new Seam(end.listed(), end.nextBatch() + unlistedBatches) : seam;
    return new AppendProgress(
        plan, end.nextBatch(), end, tips, losses, refilling, notices, runStart, identities, next);
  }

  boolean awaitsSeam() {
    return seam != null && seam.listed() < 0;
  }

  /** Whether the original job may yet add to the listing. */
  boolean isBeingTakenOver() {
    return awaitsSeam() || (seam != null && seam.listed() == mark.listed());
  }

  /** Whether a takeover has come no further here than there. */
  boolean isAtStepOf(AppendProgress other) {
    return Objects.equals(seam, other.seam) && firstBatch == other.firstBatch;
  }

  /** The first batch of which no original job can have written a row. */
  public long aloneFrom() {
    return seam == null ? 0 : seam.aloneFrom();
  }

  /** How far the sink has come, in the terms in which it gave its start. */
  public LogSink.Opening reached() {
    return new LogSink.Opening(plan, mark.nextBatch(), allTips());
  }

  Tip tip(int log) {
    StoredTip tip = tips.get(log);
    long identity = identities.length == 0 ? tip.identity : identities[(int) tip.identity];
    return new Tip(tip.entries, tip.offset, identity, tip.expired, tip.lastEnd, tip.era);
  }

  private List<Tip> allTips() {
    return IntStream.range(0, tips.size()).mapToObj(this::tip).toList();
  }

  AppendProgress at(Mark next) {
    return new AppendProgress(
        plan, firstBatch, next, tips, losses, refilling, notices, runStart, identities, seam);
  }

  /** A tip of an earlier era than the one here is out of date, and is left out. */
  AppendProgress with(Mark nextMark, List<Tip> nextTips) {
    return at(nextMark)
        .withTips(
            IntStream.range(0, nextTips.size())
                .mapToObj(
                    log ->
                        tips.get(log).era > nextTips.get(log).era() ? tip(log) : nextTips.get(log))
                .toList());
  }

  AppendProgress withTip(int log, Tip tip) {
    List<Tip> next = new ArrayList<>(allTips());
    next.set(log, tip);
    return withTips(next);
  }

  private AppendProgress withTips(List<Tip> next) {
    long[] distinct = next.stream().mapToLong(Tip::identity).distinct().sorted().toArray();
    List<StoredTip> stored =
        next.stream()
            .map(tip -> StoredTip.of(tip, Arrays.binarySearch(distinct, tip.identity())))
            .toList();
    return new AppendProgress(
        plan, firstBatch, mark, stored, losses, refilling, notices, runStart, distinct, seam);
  }

  /** Takes those of some logs' tips that lie beyond the ones here. */
  AppendProgress withFurther(Map<Integer, Tip> found) {
    List<Tip> further =
        IntStream.range(0, tips.size())
            .mapToObj(
                log -> {
                  Tip other = found.getOrDefault(log, tip(log));
                  return other.offset() > tip(log).offset() ? other : tip(log);
                })
            .toList();
    return with(mark, further);
  }

  /** No batch before the mark has rows for the further logs. */
  AppendProgress extended(Extension more) {
    Mark wider = new Mark(mark.nextBatch(), withZeros(mark.entries(), more));
    long[] given = withZeros(Arrays.copyOf(notices, tips.size()), more);
    return new AppendProgress(
            more.plan(),
            firstBatch,
            wider,
            tips,
            losses,
            refilling,
            given,
            runStart,
            identities,
            seam)
        .withTips(more.tipsAmong(allTips()));
  }

  private static long[] withZeros(long[] byLog, Extension more) {
    int at = more.firstLog();
    long[] all = new long[byLog.length + more.tips().size()];
    System.arraycopy(byLog, 0, all, 0, at);
    System.arraycopy(byLog, at, all, at + more.tips().size(), byLog.length - at);
    return all;
  }

  AppendProgress withLoss() {
    return new AppendProgress(
        plan, firstBatch, mark, tips, losses + 1, true, notices, runStart, identities, seam);
  }

  AppendProgress refilled() {
    return new AppendProgress(
        plan, firstBatch, mark, tips, losses, false, notices, runStart, identities, seam);
  }

  long noticeOf(int log) {
    return log < notices.length ? notices[log] : 0;
  }

  AppendProgress withNotices(Map<Integer, Long> attemptsByLog) {
    long[] next = Arrays.copyOf(notices, tips.size());
    attemptsByLog.forEach((log, attempt) -> next[log] = Math.max(next[log], attempt));
    return new AppendProgress(
        plan, firstBatch, mark, tips, losses, refilling, next, runStart, identities, seam);
  }

  /** Whether it has the start of no attempt since the one in which the job last ended, if any. */
  boolean lacksStartAfter(@Nullable Fence endedIn) {
    return runStart == null || (endedIn != null && runStart.attempt() <= endedIn.attempt());
  }

  AppendProgress withRunStart(Start start) {
    return new AppendProgress(
        plan, firstBatch, mark, tips, losses, refilling, notices, start, identities, seam);
  }
}
