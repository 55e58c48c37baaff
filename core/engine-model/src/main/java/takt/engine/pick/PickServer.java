package takt.engine.pick;

import io.netty.buffer.ByteBuf;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import takt.base.EventLoop;
import takt.base.Messenger;
import takt.base.Messenger.Route;
import takt.base.Roster;
import takt.base.Strand;
import takt.base.World;
import takt.engine.meta.Scope;
import takt.runtime.RowPicker;
import takt.runtime.RowPicker.Picked;
import takt.store.BlockRef;
import takt.store.Blocks;

/** A worker's answers to {@link RowPicks}. It needs no job's code. Used on the loop. */
public final class PickServer {
  /** Past either bound, asks go unanswered and their senders turn elsewhere. */
  private static final int MAX_OPEN = 256;

  private static final long MAX_OPEN_BYTES = 64 << 20;

  /** The sender has long asked another worker by then. */
  private static final long PATIENCE_MS = 10_000;

  /** A picker keeps a copy of its largest block of rows, so it is dropped after more than this. */
  private static final int KEPT_BYTES = 4 << 20;

  private final World world;
  private final Messenger messenger;
  private final Blocks blocks;
  private final RowPicks others;
  private final Set<Long> open = new HashSet<>();
  private long openBytes;
  private @Nullable Strand strand;

  /** For the strand. */
  private RowPicker picker = new RowPicker();

  public PickServer(World world, Messenger messenger, Blocks blocks, Supplier<Roster> roster) {
    this.world = world;
    this.messenger = messenger;
    this.blocks = blocks;
    others = new RowPicks(world, messenger, blocks, roster);
    messenger.on(RowPicks.Ask.class, this::serve);
  }

  private void serve(Route from, RowPicks.Ask ask) {
    if (open.size() >= MAX_OPEN || openBytes >= MAX_OPEN_BYTES || !open.add(ask.ticket())) {
      return;
    }
    long sizeBytes = ask.blocks().size() == 1 ? ask.blocks().get(0).sizeBytes() : 0;
    openBytes += sizeBytes;
    Scope scope = new Scope(world);
    Runnable end =
        () -> {
          scope.close();
          open.remove(ask.ticket());
          openBytes -= sizeBytes;
        };
    EventLoop.Timer patience = scope.after(PATIENCE_MS, end);
    Consumer<Picked> answer =
        picked -> {
          messenger.send(from, new RowPicks.Answer(ask.ticket(), picked));
          patience.cancel();
          end.run();
        };
    if (ask.blocks().size() == 1) {
      BlockRef block = ask.blocks().get(0);
      blocks.keepOwnOutput(block.id().job());
      scope.fetch(blocks, block, bytes -> pick(scope, bytes.retain(), ask, answer));
    } else {
      others.pick(scope, ask.blocks(), ask.records(), answer);
    }
  }

  private void pick(Scope scope, ByteBuf bytes, RowPicks.Ask ask, Consumer<Picked> answer) {
    if (strand == null) {
      strand = world.strand("picker");
    }
    strand.execute(
        () -> {
          Picked picked = picker.pick(bytes, ask.records(), RowPicks.LIMIT_BYTES);
          picker = bytes.readableBytes() > KEPT_BYTES ? new RowPicker() : picker;
          bytes.release();
          scope.execute(() -> answer.accept(picked));
        });
  }
}
