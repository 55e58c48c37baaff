package takt.engine.pick;

import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import takt.base.Message;
import takt.base.Messenger;
import takt.base.Roster;
import takt.base.World;
import takt.engine.log.Manifest;
import takt.engine.meta.Countdown;
import takt.engine.meta.Scope;
import takt.runtime.RowPicker;
import takt.runtime.RowPicker.Picked;
import takt.runtime.RowPicker.Run;
import takt.runtime.codec.ByteWriter;
import takt.store.BlockId;
import takt.store.BlockRef;
import takt.store.Blocks;
import takt.store.WorkerRoutes;

/**
 * Has workers take some records' rows out of blocks. It asks each block's maker, which has it in
 * memory, and then others, since any worker can fetch any block. Used on the loop.
 */
public final class RowPicks {
  /** An answer that would weigh more comes without its rows. */
  public static final long LIMIT_BYTES = 8 << 20;

  /** More blocks than this are asked for in groups, each through one of its makers. */
  private static final int MOST_DIRECT = 24;

  /** Another worker is asked after this long, and the time that the blocks should take. */
  private static final long HEDGE_MS = 40;

  private static final long ASSUMED_BYTES_PER_MS = 50_000;
  private static final long LONGEST_HEDGE_MS = 2_000;

  /** Answered by {@link Answer}, or not at all. */
  @Message(tag = 430)
  record Ask(long ticket, List<BlockRef> blocks, List<Run> records) {}

  @Message(tag = 431)
  record Answer(long ticket, Picked picked) {}

  private final World world;
  private final Messenger messenger;
  private final Blocks blocks;
  private final Supplier<Roster> roster;
  private final Map<Long, Consumer<Picked>> open = new HashMap<>();

  public RowPicks(World world, Messenger messenger, Blocks blocks, Supplier<Roster> roster) {
    this.world = world;
    this.messenger = messenger;
    this.blocks = blocks;
    this.roster = roster;
    messenger.on(
        Answer.class,
        (from, answer) -> {
          Consumer<Picked> waiting = open.remove(answer.ticket);
          if (waiting != null) {
            waiting.accept(answer.picked);
          }
        });
  }

  /** Gives the rows that some records have in a batch. It keeps trying until the scope ends. */
  public void pick(Scope scope, Manifest batch, List<RecordId> records, Consumer<Picked> answer) {
    List<Run> runs = RecordId.runsOf(records);
    pick(
        scope,
        batch.blocksToRead(),
        runs,
        stored ->
            answer.accept(
                batch.rows().length == 0
                    ? stored
                    : join(
                        List.of(
                            stored,
                            new RowPicker()
                                .pick(Unpooled.wrappedBuffer(batch.rows()), runs, LIMIT_BYTES)))));
  }

  void pick(Scope scope, List<BlockRef> refs, List<Run> runs, Consumer<Picked> answer) {
    int each = refs.size() <= MOST_DIRECT ? 1 : Math.min(MOST_DIRECT, (int) Math.sqrt(refs.size()));
    List<Picked> parts = new ArrayList<>();
    Runnable one =
        Countdown.of((refs.size() + each - 1) / each + 1, () -> answer.accept(join(parts)));
    for (int from = 0; from < refs.size(); from += each) {
      Ask ask =
          new Ask(
              world.random().nextLong(),
              refs.subList(from, Math.min(refs.size(), from + each)),
              runs);
      open.put(
          ask.ticket,
          scope.guarded(
              picked -> {
                parts.add(picked);
                one.run();
              }));
      send(scope, ask, 0);
    }
    one.run();
  }

  private void send(Scope scope, Ask ask, int tries) {
    if (!scope.isOpen() || !open.containsKey(ask.ticket)) {
      open.remove(ask.ticket);
      return;
    }
    workerFor(ask.blocks.get(0).id(), tries)
        .ifPresent(worker -> messenger.send(worker.address(), ask));
    long dueMs =
        HEDGE_MS + ask.blocks.stream().mapToLong(BlockRef::sizeBytes).sum() / ASSUMED_BYTES_PER_MS;
    long waitMs = WorkerRoutes.backoffMs(dueMs, tries, Math.max(dueMs, LONGEST_HEDGE_MS));
    world.loop().schedule(waitMs, () -> send(scope, ask, tries + 1));
  }

  /** The maker, then the holders, and then any worker. */
  private Optional<Roster.Member> workerFor(BlockId block, int tries) {
    List<Roster.Member> members = roster.get().members();
    return IntStream.concat(
            IntStream.of(block.maker()), IntStream.of(blocks.holders(block.shelf())))
        .distinct()
        .filter(seat -> seat >= 0 && seat < members.size())
        .mapToObj(members::get)
        .filter(member -> member.standing().answers())
        .skip(tries)
        .findFirst()
        .or(this::anyWorker);
  }

  private Optional<Roster.Member> anyWorker() {
    int[] seats = roster.get().seats(Roster.Standing::answers);
    return seats.length == 0
        ? Optional.empty()
        : Optional.of(roster.get().member(seats[world.random().nextInt(seats.length)]));
  }

  private static Picked join(List<Picked> parts) {
    long weightBytes = parts.stream().mapToLong(Picked::weightBytes).sum();
    ByteWriter rows = new ByteWriter();
    if (weightBytes <= LIMIT_BYTES) {
      parts.forEach(part -> rows.putAll(part.rows()));
    }
    return new Picked(rows.toArray(), weightBytes, parts.stream().allMatch(Picked::hasPlaces));
  }
}
