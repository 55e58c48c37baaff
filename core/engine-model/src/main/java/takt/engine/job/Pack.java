package takt.engine.job;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import takt.base.Wire;
import takt.engine.log.Checkpoint;
import takt.runtime.rows.RowFormat;
import takt.store.BlockRef;

/**
 * One object of an export: some of a job's blocks, end to end. It never changes, so later
 * descriptions of an archive name the same packs.
 *
 * @param name empty until it is {@linkplain #named named}
 * @param file what the blocks are part of: one of the constants here, or a parameter's value
 * @param passedOver the places of the blocks that are no part of that file
 */
public record Pack(String name, String file, List<BlockRef> blocks, BitSet passedOver) {
  public static final String STATE = "state";
  public static final String JAR = "job.jar";
  public static final String LINEAGE = "lineage";

  /** The names of all packs start so. */
  public static final String FOLDER = "blocks/";

  /** A pack is one request, and is held in memory. A block that is larger has one to itself. */
  public static final int USUAL_BYTES = 8 << 20;

  /** No such name leads out of a folder. */
  private static final Pattern HARMLESS = Pattern.compile("(" + FOLDER + ")?[\\w-]*");

  private static final Pattern NAME =
      Pattern.compile(FOLDER + "([0-9a-f]{16})-([0-9]{1,18})-[0-9a-f]{16}");

  /**
   * What a pack's name says.
   *
   * @param nextBatch the one after the job's latest checkpoint when the pack was named
   */
  public record Origin(long job, long nextBatch) {
    /** Empty for a name that is no pack's. */
    public static Optional<Origin> of(String name) {
      Matcher parts = NAME.matcher(name);
      return parts.matches()
          ? Optional.of(
              new Origin(
                  HexFormat.fromHexDigitsToLong(parts.group(1)), Long.parseLong(parts.group(2))))
          : Optional.empty();
    }
  }

  public Pack {
    if (!HARMLESS.matcher(name).matches()
        || blocks.stream().anyMatch(block -> block.sizeBytes() < 0)
        || blocks.stream().mapToLong(BlockRef::sizeBytes).sum() > 1 << 30) {
      throw new IllegalArgumentException("an export cannot have the pack '" + name + "'");
    }
  }

  /** The packs of a file with these blocks. */
  public static List<Pack> of(String file, List<BlockRef> blocks) {
    return of(file, blocks, any -> true);
  }

  /**
   * The packs of a checkpoint. Those of a layer have the same blocks in every checkpoint, and one
   * is left out once later layers have replaced all its chunks.
   *
   * @param indexes one for each layer
   */
  public static List<Pack> ofState(List<Checkpoint.Layer> layers, List<Checkpoint.Index> indexes) {
    List<Pack> all = new ArrayList<>();
    for (int i = 0; i < layers.size(); i++) {
      Checkpoint.Index index = indexes.get(i);
      Set<BlockRef> live = new HashSet<>(index.chunksUnder(layers.subList(i + 1, layers.size())));
      List<BlockRef> blocks = new ArrayList<>(index.chunks());
      blocks.add(layers.get(i).index());
      of(STATE, blocks, live::contains).stream()
          .filter(pack -> pack.blocks.stream().anyMatch(b -> live.contains(b) || !b.id().isChunk()))
          .forEach(all::add);
    }
    return all;
  }

  /** The same, if only some of the blocks count as parts of the file. */
  public static List<Pack> of(String file, List<BlockRef> blocks, Predicate<BlockRef> counts) {
    List<Pack> all = new ArrayList<>();
    for (List<BlockRef> some : split(blocks, BlockRef::sizeBytes)) {
      BitSet passedOver = new BitSet();
      for (int place = 0; place < some.size(); place++) {
        passedOver.set(place, !counts.test(some.get(place)));
      }
      all.add(new Pack("", file, some, passedOver));
    }
    return all;
  }

  /** Divides pieces, in their order, into lists of a pack's size. */
  public static <T> List<List<T>> split(List<T> pieces, ToIntFunction<T> sizeBytes) {
    List<List<T>> all = new ArrayList<>();
    long bytes = 0;
    for (T piece : pieces) {
      bytes += sizeBytes.applyAsInt(piece);
      if (all.isEmpty() || bytes > USUAL_BYTES) {
        all.add(new ArrayList<>());
        bytes = sizeBytes.applyAsInt(piece);
      }
      all.get(all.size() - 1).add(piece);
    }
    return all;
  }

  /** The chunks that some packs have of the state, in the order to restore them in. */
  public static List<Export.Chunk> chunksOf(List<Pack> packs) {
    return packs.stream()
        .filter(pack -> pack.file.equals(STATE))
        .flatMap(Pack::partsOfFile)
        .map(Export.Chunk::of)
        .toList();
  }

  /** Two packs get the same name only if they have the same bytes. */
  public Pack named(Origin origin) {
    long hash = RowFormat.hash(Wire.encode(new Checkpoint.Index(blocks)));
    HexFormat hex = HexFormat.of();
    return named(
        FOLDER
            + hex.toHexDigits(origin.job)
            + "-"
            + origin.nextBatch
            + "-"
            + hex.toHexDigits(hash));
  }

  public Pack named(String next) {
    return new Pack(next, file, blocks, passedOver);
  }

  public int sizeBytes() {
    return blocks.stream().mapToInt(BlockRef::sizeBytes).sum();
  }

  /**
   * Whether this job or its promoted shadow has stored all its blocks, so it can be written again.
   */
  public boolean isMadeOf(JobSpec job) {
    return blocks.stream()
        .map(block -> block.id().job())
        .allMatch(its -> its == job.id() || job.promotionOf(its).isPresent());
  }

  /** Unnamed packs with only those of its blocks that are parts of its file. */
  public List<Pack> repacked() {
    return of(file, partsOfFile().toList());
  }

  /** Whether a store's listing has it, at its full size. */
  public boolean isWholeAmong(Map<String, Long> sizes) {
    return sizes.getOrDefault(name, -1L) == sizeBytes();
  }

  private Stream<BlockRef> partsOfFile() {
    return IntStream.range(0, blocks.size()).filter(i -> !passedOver.get(i)).mapToObj(blocks::get);
  }
}
