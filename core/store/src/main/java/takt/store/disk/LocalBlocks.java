package takt.store.disk;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.base.DiskSpace;
import takt.base.EventLoop;
import takt.base.Strand;
import takt.base.World;
import takt.store.BlockId;
import takt.store.BlockPart;
import takt.store.BlockRef;
import takt.store.Checksum;
import takt.store.StoreMessages.Block;
import takt.store.StoreMessages.Status;
import takt.store.TrimMarks;
import takt.store.disk.BlockCatalog.Series;
import takt.store.disk.IndexRun.Place;

/**
 * One worker's copies, as the loop sees them. Five strands do the disk's work, so that none waits
 * for another's: fresh output, other writes, clients' reads, lanes' reads of parts, and chores.
 */
public final class LocalBlocks implements BlockAppender.Owner {
  private static final Logger LOG = LoggerFactory.getLogger(LocalBlocks.class);
  private static final int OUTPUT_PIECE_BYTES = 16 << 20;

  /** An output fsync that shares the device may have to wait for one such piece. */
  private static final int BULK_PIECE_BYTES = 1 << 20;

  private static final long RETRY_MS = 2000;

  /** Hears what the disk gains and loses. */
  public interface Listener {
    /** The run's rows from this one on are new, or can be read again. */
    void gained(IndexRun run, int fromRow);

    void removed(IndexRun run);

    void damaged(IndexRun run);
  }

  /** A block that a strand is to read. */
  private record Read(String file, int position, BlockRef ref) {}

  public final BlockCatalog catalog = new BlockCatalog();
  public final WantedBlocks wanted = new WantedBlocks();
  private final EventLoop loop;
  private final SegmentFiles files;
  private final Listener listener;
  private final BlockAppender output;
  private final BlockAppender bulk;
  private final Strand reads;
  private final Strand partReads;
  private final Strand chores;
  private final Set<BlockSegment> segments = new LinkedHashSet<>();
  private final Map<BlockRef, List<Consumer<Status>>> writing = new HashMap<>();
  private final Set<String> unread = new HashSet<>();

  /** Substitutes that wait while the copies that they would stand for are read. */
  private final Set<BlockRef> doubted = new HashSet<>();

  private long generation;
  private DiskSpace space = DiskSpace.NONE;
  private boolean isMeasuring;

  public LocalBlocks(World world, Listener listener) {
    this.listener = listener;
    loop = world.loop();
    files = new SegmentFiles(world.disk(), world.allocator());
    output = new BlockAppender(world, files, this, "blocks-output", OUTPUT_PIECE_BYTES);
    bulk = new BlockAppender(world, files, this, "blocks-bulk", BULK_PIECE_BYTES);
    reads = world.strand("blocks-read");
    partReads = world.strand("blocks-parts");
    chores = world.strand("blocks-chores");
    generation = world.random().nextLong();
  }

  /** Finds what is on the disk. A file that cannot be read now is tried again until it can. */
  public void open(Runnable opened) {
    measure();
    chores.execute(
        () -> {
          try {
            load(files.list(), true);
            loop.execute(opened);
          } catch (IOException e) {
            LOG.warn("Cannot list the blocks, and will try again: {}", e.toString());
            loop.execute(() -> loop.schedule(RETRY_MS, () -> open(opened)));
          }
        });
  }

  /** Called about once a second. */
  public void tick() {
    output.advance();
    bulk.advance();
    measure();
  }

  /**
   * A number that changes whenever this worker may have lost a block that it had confirmed and
   * should hold.
   */
  public long generation() {
    return generation;
  }

  public void nextGeneration() {
    generation++;
  }

  public long storedBytes() {
    return segments.stream().mapToLong(segment -> segment.sizeBytes).sum();
  }

  public DiskSpace space() {
    return space;
  }

  public long stalledMs() {
    return Math.max(output.stalledMs(), bulk.stalledMs());
  }

  /** The blocks that are being written, and one for each file that cannot be read yet. */
  public int blocksUnlisted() {
    return writing.size() + unread.size();
  }

  public boolean hasReadAllFiles() {
    return unread.isEmpty();
  }

  /**
   * @param isRepair whether the block would come from another server, and so is in no hurry
   */
  public Status status(BlockRef ref, boolean isRepair) {
    if (!wanted.wants(ref.id())) {
      return Status.TRIMMED;
    }
    if (doubted.contains(ref)) {
      return Status.WRITING;
    }
    if (catalog.has(ref)) {
      return Status.STORED;
    }
    if (writing.containsKey(ref)) {
      return Status.WRITING;
    }
    return appender(ref, isRepair).accepts() ? Status.ABSENT : Status.REFUSED;
  }

  /** Stores a block unless it is here. The bytes are only lent. The outcome may come at once. */
  public void write(Block block, boolean isRepair, Consumer<Status> outcome) {
    BlockRef ref = block.ref();
    List<Place> rivals =
        ref.id().isSubstitute() && !isRepair ? catalog.equivalents(ref) : List.of();
    if (doubted.contains(ref)) {
      outcome.accept(Status.WRITING);
      return;
    } else if (rivals.isEmpty()) {
      writeUnlessHere(block, isRepair, outcome);
      return;
    }
    // A substitute comes because a reader found no sound copy near it, so these are read first.
    block.bytes().retain();
    doubted.add(ref);
    read(
        rivals,
        false,
        unused -> {
          doubted.remove(ref);
          writeUnlessHere(block, false, outcome);
          block.bytes().release();
        });
  }

  private void writeUnlessHere(Block block, boolean isRepair, Consumer<Status> outcome) {
    BlockRef ref = block.ref();
    Status status = status(ref, isRepair);
    if (status != Status.ABSENT && status != Status.WRITING) {
      outcome.accept(status);
    } else if (!Checksum.matches(ref, block.bytes())) {
      outcome.accept(Status.REFUSED);
    } else {
      writing.computeIfAbsent(ref, unused -> new ArrayList<>(1)).add(outcome);
      if (status == Status.ABSENT) {
        block.bytes().retain();
        appender(ref, isRepair).add(block);
      }
    }
  }

  /**
   * Reads and checks copies that are in the catalog. The callback gets null for each that is
   * damaged. The others are only lent to it.
   */
  public void read(List<Place> places, boolean isChore, Consumer<List<@Nullable ByteBuf>> done) {
    List<Read> requests = new ArrayList<>();
    for (Place place : places) {
      place.run().segment.pins++;
      requests.add(new Read(place.run().segment.name, place.position(), place.ref()));
    }
    Strand strand = isChore ? chores : reads;
    strand.execute(
        () -> {
          List<SegmentFiles.Found> results = new ArrayList<>();
          requests.forEach(
              request -> results.add(files.read(request.file, request.position, request.ref)));
          loop.execute(() -> finishRead(places, results, done));
        });
  }

  /**
   * Reads what a copy has of a range, and lends it; null if it cannot be read. Only a suspect copy
   * is checked.
   */
  public void readSlice(Place place, int offset, int mostBytes, Consumer<@Nullable ByteBuf> done) {
    int from = Math.max(0, Math.min(offset, place.ref().sizeBytes()));
    int length = Math.min(mostBytes, place.ref().sizeBytes() - from);
    if (place.isSuspect()) {
      read(
          List.of(place),
          false,
          results -> {
            ByteBuf whole = results.get(0);
            done.accept(whole == null ? null : whole.slice(whole.readerIndex() + from, length));
          });
      return;
    }
    BlockSegment segment = place.run().segment;
    segment.pins++;
    var range = new SegmentFiles.Range(segment.name, (long) place.position() + from, length);
    BitSet all = new BitSet();
    all.set(0);
    readRanges(
        List.of(range),
        List.of(segment),
        all,
        (found, bytes) -> done.accept(found.isEmpty() ? null : bytes));
  }

  /** Reads those parts whose blocks are here and not suspect. The bytes are only lent. */
  public void readParts(List<BlockPart> parts, BiConsumer<BitSet, ByteBuf> done) {
    BitSet found = new BitSet();
    List<BlockSegment> pinned = new ArrayList<>();
    List<SegmentFiles.Range> ranges = new ArrayList<>();
    for (int i = 0; i < parts.size(); i++) {
      BlockPart part = parts.get(i);
      Place place =
          catalog.servable(part.ref()).stream()
              .filter(each -> !each.isSuspect())
              .findFirst()
              .orElse(null);
      found.set(i, place != null);
      if (place != null && part.length() > 0) {
        BlockSegment segment = place.run().segment;
        segment.pins++;
        pinned.add(segment);
        ranges.add(
            new SegmentFiles.Range(
                segment.name, (long) place.position() + part.offset(), part.length()));
      }
    }
    readRanges(ranges, pinned, found, done);
  }

  private void readRanges(
      List<SegmentFiles.Range> ranges,
      List<BlockSegment> pinned,
      BitSet found,
      BiConsumer<BitSet, ByteBuf> done) {
    partReads.execute(
        () -> {
          ByteBuf bytes = files.read(ranges);
          loop.execute(() -> finishParts(pinned, found, bytes, done));
        });
  }

  private void finishParts(
      List<BlockSegment> pinned,
      BitSet found,
      @Nullable ByteBuf bytes,
      BiConsumer<BitSet, ByteBuf> done) {
    for (BlockSegment segment : pinned) {
      segment.pins--;
      maybeDelete(segment);
    }
    if (bytes == null) {
      done.accept(new BitSet(), Unpooled.EMPTY_BUFFER);
    } else {
      done.accept(found, bytes);
      bytes.release();
    }
  }

  public void trim(TrimMarks trimMarks) {
    if (wanted.merge(trimMarks)) {
      for (BlockId.Kind kind : BlockId.Kind.values()) {
        removeUnwanted(catalog.runs(new Series(trimMarks.job(), kind)));
      }
    }
  }

  /** Gives up the copies in a sealed segment. */
  public void drop(BlockSegment segment) {
    List.copyOf(segment.runs).forEach(this::remove);
  }

  @Override
  public void written(BlockSegment segment, BlockRef ref, int position) {
    segments.add(segment);
    boolean isWanted = wanted.wants(ref.id());
    if (isWanted) {
      Place place = segment.add(ref, position);
      place.run().grewAt(loop.millis());
      catalog.add(place.run());
      listener.gained(place.run(), place.row());
    }
    tell(ref, isWanted ? Status.STORED : Status.TRIMMED);
  }

  @Override
  public void refused(BlockRef ref) {
    tell(ref, Status.REFUSED);
  }

  @Override
  public void ended(BlockSegment segment) {
    segments.add(segment);
    List<IndexRun.Stored> index = segment.seal();
    if (!index.isEmpty()) {
      chores.execute(() -> files.writeIndex(segment.name, index));
    }
    maybeDelete(segment);
  }

  @Override
  public long oldestMs(Series series) {
    for (IndexRun run : catalog.runs(series)) {
      if (wanted.isCurrent(run)) {
        return run.segment.bornMs;
      }
    }
    return loop.millis();
  }

  private BlockAppender appender(BlockRef ref, boolean isRepair) {
    return ref.id().kind() == BlockId.Kind.OUTPUT && !isRepair ? output : bulk;
  }

  private void tell(BlockRef ref, Status status) {
    List<Consumer<Status>> waiting = writing.remove(ref);
    if (waiting != null) {
      waiting.forEach(outcome -> outcome.accept(status));
    }
  }

  /** Runs on a strand. */
  private void load(List<String> names, boolean isFirstTry) {
    for (String name : names) {
      try {
        BlockSegment segment = files.load(name, loop.millis());
        loop.execute(() -> adopt(segment));
      } catch (IOException e) {
        if (isFirstTry) {
          LOG.warn("Cannot read {}, and will keep trying: {}", name, e.toString());
        }
        loop.execute(() -> unread.add(name));
        retry(() -> load(List.of(name), false));
      }
    }
  }

  private void adopt(BlockSegment segment) {
    unread.remove(segment.name);
    segments.add(segment);
    for (IndexRun run : segment.runs) {
      catalog.add(run);
      listener.gained(run, 0);
    }
    removeUnwanted(segment.runs);
    maybeDelete(segment);
  }

  private void finishRead(
      List<Place> places, List<SegmentFiles.Found> found, Consumer<List<@Nullable ByteBuf>> done) {
    List<@Nullable ByteBuf> results = new ArrayList<>();
    for (int i = 0; i < places.size(); i++) {
      Place place = places.get(i);
      results.add(found.get(i).bytes());
      judge(place, found.get(i).isDamaged());
      place.run().segment.pins--;
      maybeDelete(place.run().segment);
    }
    done.accept(results);
    for (ByteBuf bytes : results) {
      if (bytes != null) {
        bytes.release();
      }
    }
  }

  private void judge(Place place, boolean isDamaged) {
    IndexRun run = place.run();
    if (place.isSuspect() == isDamaged || !run.segment.runs.contains(run)) {
      return;
    }
    place.setSuspect(isDamaged);
    if (!isDamaged) {
      listener.gained(run, place.row());
    } else if (status(place.ref(), true) != Status.TRIMMED && !catalog.has(place.ref())) {
      LOG.warn("{} in {} is damaged, and will be copied again", place.ref().id(), run.segment.name);
      nextGeneration();
      listener.damaged(run);
    }
  }

  private void removeUnwanted(Set<IndexRun> runs) {
    runs.stream().filter(run -> !wanted.wants(run)).toList().forEach(this::remove);
  }

  private void remove(IndexRun run) {
    catalog.remove(run);
    run.segment.remove(run);
    listener.removed(run);
    maybeDelete(run.segment);
  }

  private void maybeDelete(BlockSegment segment) {
    if (segment.isSealed()
        && segment.runs.isEmpty()
        && segment.pins == 0
        && segments.remove(segment)) {
      chores.execute(() -> delete(segment.name));
    }
  }

  /** Runs on a strand. */
  private void delete(String name) {
    try {
      files.delete(name);
    } catch (IOException e) {
      retry(() -> delete(name));
    }
  }

  private void retry(Runnable chore) {
    loop.execute(() -> loop.schedule(RETRY_MS, () -> chores.execute(chore)));
  }

  private void measure() {
    if (!isMeasuring) {
      isMeasuring = true;
      chores.execute(
          () -> {
            DiskSpace measured = spaceOrNone();
            loop.execute(
                () -> {
                  space = measured;
                  isMeasuring = false;
                });
          });
    }
  }

  private DiskSpace spaceOrNone() {
    try {
      return files.space();
    } catch (IOException e) {
      return DiskSpace.NONE;
    }
  }
}
