package takt.store.client;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import takt.base.Messenger;
import takt.base.Messenger.Route;
import takt.base.World;
import takt.store.BlockId;
import takt.store.BlockRef;
import takt.store.Blocks;
import takt.store.StoreMessages.Receipts;
import takt.store.StoreMessages.Status;
import takt.store.WorkerRoutes;
import takt.store.placement.BlockPlacement;

/** A client's puts: which holders have confirmed each, and when that is enough. */
final class Uploads {
  /**
   * How many bytes of durable output are kept for holders that lag. Beyond that the servers' repair
   * makes the missing copies, and this client only asks whether they have arrived. Other blocks are
   * kept until they have all copies: nobody would make them again, and their writers bound them.
   */
  private static final long KEEP_BYTES = 64 << 20;

  private final World world;
  private final Messenger messenger;
  private final WorkerRoutes routes;
  private final Set<Upload> uploads = new LinkedHashSet<>();
  private final Map<Long, HolderUploads.Copy> byTicket = new HashMap<>();
  private final Map<Integer, HolderUploads> byHolder = new TreeMap<>();
  private BlockPlacement placement;
  private long nextTicket;
  private long keptBytes;

  Uploads(World world, Messenger messenger, WorkerRoutes routes, BlockPlacement placement) {
    this.world = world;
    this.messenger = messenger;
    this.routes = routes;
    this.placement = placement;
    nextTicket = world.random().nextLong();
    messenger.on(Receipts.class, this::receive);
  }

  Upload start(BlockRef ref, ByteBuf bytes, Consumer<BlockRef> durable, Runnable copied) {
    return begin(new Upload(ref, bytes, durable, copied));
  }

  /** A put that is left to repair from the start. */
  Upload watch(BlockRef ref, Runnable copied) {
    Upload upload = new Upload(ref, null, stored -> {}, copied);
    upload.isDurable = true;
    return begin(upload);
  }

  private Upload begin(Upload upload) {
    uploads.add(upload);
    upload.place();
    return upload;
  }

  void use(BlockPlacement next) {
    placement = next;
    for (HolderUploads holderUploads : List.copyOf(byHolder.values())) {
      if (!next.isSameProcess(holderUploads.seat, holderUploads.holder)) {
        holderUploads.close();
        byHolder.remove(holderUploads.seat);
      }
    }
    List<Upload> moved = List.copyOf(uploads);
    moved.forEach(Upload::place);
    world.loop().execute(() -> moved.forEach(Upload::settle));
  }

  int[] silentHolders() {
    return byHolder.values().stream()
        .filter(HolderUploads::isSilent)
        .mapToInt(holderUploads -> holderUploads.seat)
        .toArray();
  }

  private void receive(Route from, Receipts receipts) {
    for (int i = 0; i < Math.min(receipts.tickets().length, receipts.statuses().size()); i++) {
      HolderUploads.Copy copy = byTicket.get(receipts.tickets()[i]);
      Status status = receipts.statuses().get(i);
      if (copy == null) {
        continue;
      }
      copy.holderUploads().heard();
      if (status == Status.WRITING) {
        continue;
      }
      routes.heard(from, receipts.asked());
      switch (status) {
        case ABSENT -> copy.absent();
        case REFUSED -> copy.refused();
        default -> copy.upload.confirm(copy, status == Status.TRIMMED);
      }
    }
  }

  /** One put. */
  final class Upload implements Blocks.Put {
    final BlockRef ref;
    private final Consumer<BlockRef> durable;
    private final Runnable copied;
    private final List<HolderUploads.Copy> copies = new ArrayList<>(3);
    private @Nullable ByteBuf bytes;
    private Runnable dropped = () -> {};
    private boolean isDurable;
    private boolean isOver;

    private Upload(
        BlockRef ref, @Nullable ByteBuf bytes, Consumer<BlockRef> durable, Runnable copied) {
      this.ref = ref;
      this.bytes = bytes;
      this.durable = durable;
      this.copied = copied;
    }

    /** Null once the missing copies are left to repair. */
    @Nullable ByteBuf bytes() {
      return bytes;
    }

    /** Output that is left to repair may be lost, and made again. */
    BlockRef awaited() {
      return bytes == null && !ref.id().isSubstitute() ? ref.orSubstitute() : ref;
    }

    boolean isDurable() {
      return isDurable;
    }

    @Override
    public void ifDropped(Runnable task) {
      dropped = task;
    }

    @Override
    public void cancel() {
      isOver = true;
      uploads.remove(this);
      copies.forEach(this::forget);
      releaseBytes();
    }

    /** Makes the copies match the holders. What an earlier incarnation confirmed is forgotten. */
    private void place() {
      List<HolderUploads.Copy> stale = new ArrayList<>(copies);
      copies.clear();
      for (int seat : placement.holders(ref.id().shelf())) {
        HolderUploads holderUploads =
            byHolder.computeIfAbsent(
                seat,
                s ->
                    new HolderUploads(
                        world.loop(), messenger, routes, s, placement.roster().member(s)));
        HolderUploads.Copy copy =
            stale.stream()
                .filter(old -> old.holderUploads() == holderUploads)
                .findAny()
                .orElse(null);
        if (copy == null) {
          copy = holderUploads.add(this, nextTicket++);
          byTicket.put(copy.ticket, copy);
        }
        stale.remove(copy);
        copies.add(copy);
      }
      stale.forEach(this::forget);
    }

    private void confirm(HolderUploads.Copy copy, boolean trimmed) {
      if (trimmed && !isDurable) {
        cancel();
        dropped.run();
        return;
      }
      forget(copy);
      settle();
    }

    private void settle() {
      if (isOver) {
        return;
      }
      int[] confirmed =
          copies.stream()
              .filter(HolderUploads.Copy::isOver)
              .mapToInt(copy -> copy.holderUploads().seat)
              .toArray();
      if (!isDurable && placement.isDurable(ref.id(), confirmed)) {
        isDurable = true;
        keptBytes += outputBytes();
        if (outputBytes() > 0 && keptBytes > KEEP_BYTES) {
          releaseBytes();
          copies.forEach(HolderUploads.Copy::leaveToRepair);
        }
        durable.accept(ref);
      }
      if (isDurable
          && !isOver
          && !copies.isEmpty()
          && copies.stream().allMatch(HolderUploads.Copy::isOver)) {
        cancel();
        copied.run();
      }
    }

    private int outputBytes() {
      return ref.id().kind() == BlockId.Kind.OUTPUT ? ref.sizeBytes() : 0;
    }

    private void forget(HolderUploads.Copy copy) {
      byTicket.remove(copy.ticket);
      copy.end();
    }

    private void releaseBytes() {
      if (bytes != null) {
        bytes.release();
        bytes = null;
        keptBytes -= isDurable ? outputBytes() : 0;
      }
    }
  }
}
