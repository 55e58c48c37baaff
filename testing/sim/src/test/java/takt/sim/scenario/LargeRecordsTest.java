package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import takt.api.Job;
import takt.api.StateSpec;
import takt.base.Message;
import takt.base.MessageCodec;
import takt.engine.job.Settings;
import takt.engine.policy.ShuffleTuning;
import takt.engine.shuffle.LargeFrame;
import takt.runtime.Step;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.workload.Row;
import takt.sim.workload.Workload;
import takt.simworld.Simulation;
import takt.store.BlockRef;

/** Batches of few records and many bytes are run again in frames that stay small. */
class LargeRecordsTest {
  private static final int OFFER_TAG = LargeFrame.Offer.class.getAnnotation(Message.class).tag();
  private static final Settings SELDOM = Runs.settings(50, 600_000, Settings.Shuffling.DIRECT);

  /** Shuffles a megabyte for each record from an offset on, and writes the record. */
  record Images(long largeFrom) implements Workload {
    public record Ref(long id) {}

    public record Image(long id, byte[] pixels) {}

    @Override
    public Job job() {
      return (pipeline, options) ->
          pipeline
              .source(Ref.class)
              .map(
                  Image.class,
                  (ref, at) -> new Image(ref.id(), new byte[at.offset() < largeFrom ? 1 : 1 << 20]))
              .keyBy(image -> image.id())
              .map(
                  StateSpec.of("seen", Long.class),
                  Ref.class,
                  (image, seen, context) -> {
                    seen.set(1L);
                    return new Ref(image.id());
                  })
              .output("refs");
    }

    @Override
    public Record decode(long bits) {
      return new Ref(bits);
    }

    @Override
    public PlainLoop newLoop(long intervalMs) {
      return (batch, records, parameters) ->
          records.stream().map(input -> Row.of("refs", input.bits())).toList();
    }
  }

  /** Shuffles small records, and writes for each a megabyte of text that hardly compresses. */
  record Pages() implements Workload {
    public record Page(long id, String text) {}

    private static String textOf(long id) {
      byte[] noise = new byte[3 << 18];
      new SplittableRandom(id).nextBytes(noise);
      return Base64.getEncoder().encodeToString(noise);
    }

    @Override
    public Job job() {
      return (pipeline, options) ->
          pipeline
              .source(Images.Ref.class)
              .keyBy(ref -> ref.id())
              .map(
                  StateSpec.of("seen", Long.class),
                  Page.class,
                  (ref, seen, context) -> new Page(ref.id(), textOf(ref.id())))
              .output("pages");
    }

    @Override
    public Record decode(long bits) {
      return new Images.Ref(bits);
    }

    @Override
    public PlainLoop newLoop(long intervalMs) {
      return (batch, records, parameters) ->
          records.stream().map(in -> Row.of("pages", in.bits(), textOf(in.bits()))).toList();
    }
  }

  private final Trial trial = new Trial(new Simulation(1), keepingAllShuffleBuffers(Shape.of(3)));
  private int largestMessageBytes;
  private long largestCutFrameBytes;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void inAReplay(boolean ofAnEarlierRelease) {
    Run run = submit(0).until(50);
    assertThat(run.ledger().head().checkpoint().batch()).isNegative();
    watchMessages();
    restart(run, ofAnEarlierRelease);
    run.until(55);

    requireSmallMessages();
    requireSmallFrames();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void inARecomputation(boolean ofAnEarlierRelease) {
    recompute(submit(0), ofAnEarlierRelease);
    requireSmallFrames();
  }

  @Test
  void inARecomputationOfAnEarlierReleasesRecordsThatSuddenlyGrow() {
    recompute(submit(8), true);
    requireSmallFrames();
  }

  /** A worker has the memory for 16 batches that are under way together. */
  @Test
  void noRoundOfAnEarlierReleasesBatchesOutgrowsTheMemory() {
    Set<Long> underWay = new HashSet<>();
    List<Long> failedAt = new ArrayList<>();
    Spy.onLanes(
        trial,
        (call, args) -> {
          if (call.equals("run")) {
            underWay.clear();
          } else if (call.equals("runFirst")
              && underWay.add(((Step) args[0]).batch())
              && underWay.size() > 16) {
            underWay.clear();
            failedAt.add(((Step) args[0]).batch());
            throw new OutOfMemoryError("Direct buffer memory");
          }
          return true;
        });
    recompute(submit(8), true);
    assertThat(failedAt).isEmpty();
    requireSmallFrames();
  }

  /** The rounds that only lead up to the wanted batch keep no rows. */
  @Test
  void inARecomputationOfAnEarlierReleasesLargeRowsFromALaterBatch() {
    Run run = Runs.paced(trial, new Pages(), Traffic.steady(1, 48, 4), SELDOM.withSpread(1));
    recompute(run, true, batch -> batch == 3);
    requireSmallFrames();
  }

  /** Live, it crossed no link. Its frames in a recomputation grow with it, and go in pieces. */
  @Test
  void inARecomputationOfOneLargeBatchThatRanOnOneWorker() {
    int small = 5000; // With fewer, the rows would be in the manifest, and no block to lose.
    Traffic oneBatch = Traffic.steady(1, 1, small + 150);
    recompute(Runs.paced(trial, new Images(small), oneBatch, SELDOM.withSpread(1)), false);
    assertThat(largestCutFrameBytes).isGreaterThan(ShuffleTuning.JOINED_BYTES_A_WORKER / 2);
  }

  private Run submit(long largeFrom) {
    return Runs.paced(trial, new Images(largeFrom), Traffic.steady(1, 56, 4), SELDOM);
  }

  private void recompute(Run run, boolean ofAnEarlierRelease) {
    recompute(run, ofAnEarlierRelease, batch -> true);
  }

  private void recompute(Run run, boolean ofAnEarlierRelease, LongPredicate isRead) {
    run.finish();
    List<BlockRef> all =
        run.manifests().stream()
            .filter(m -> isRead.test(m.batch()))
            .flatMap(m -> m.blocks().stream())
            .toList();
    assertThat(all).isNotEmpty();
    Map<BlockRef, byte[]> before = FirstReleaseOutputTest.fetch(trial, "before", all);
    restart(run, ofAnEarlierRelease);
    LostCopiesTest.restartLosing(trial, name -> name.contains("OUTPUT"));
    watchMessages();

    FirstReleaseOutputTest.assertServedAsBefore(trial, all, before);
    requireSmallMessages();
  }

  /** A worker that runs out of room for them asks for a checkpoint, which shortens the replay. */
  private static Shape keepingAllShuffleBuffers(Shape usual) {
    return new Shape(3, 1, 1, 2, usual.copies(), 1 << 30, usual.machine(), usual.hotRecordsPerMs());
  }

  private void restart(Run run, boolean afterAnEarlierRelease) {
    if (afterAnEarlierRelease) {
      EarlierReleases.forgetBytes(run);
    } else {
      LostCopiesTest.restartLosing(trial, name -> false);
    }
  }

  private void watchMessages() {
    trial
        .sim()
        .network()
        .tap(
            (from, to, message) -> {
              largestMessageBytes = Math.max(largestMessageBytes, message.length);
              if (LinksTest.is(OFFER_TAG, message)) {
                int[] sizes = MessageCodec.decode(LargeFrame.Offer.class, message).sizesBytes();
                largestCutFrameBytes =
                    Math.max(largestCutFrameBytes, IntStream.of(sizes).asLongStream().sum());
              }
            });
  }

  /** Pieces keep messages small, but a worker needs the memory for the whole frame. */
  private void requireSmallFrames() {
    assertThat(largestCutFrameBytes)
        .as("the largest frame")
        .isLessThanOrEqualTo(ShuffleTuning.JOINED_BYTES_A_WORKER / 2);
  }

  private void requireSmallMessages() {
    assertThat((long) largestMessageBytes)
        .as("the largest message")
        .isBetween(1L << 20, ShuffleTuning.JOINED_BYTES_A_WORKER / 2);
  }
}
