package takt.engine.job;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Semantics;
import takt.api.migrations.EarlierSemantics;
import takt.base.Roster;
import takt.base.Since;
import takt.runtime.Drops;
import takt.runtime.Program;
import takt.runtime.Programs;
import takt.runtime.state.DropCounts;
import takt.store.BlockRef;
import takt.store.Checksum;

/**
 * A job's program.
 *
 * @param name a built-in job's name, or the jar's file name
 * @param jar its first block, or null for a built-in job
 * @param revision 0 at submit, and one more with each upgrade
 * @param shape see {@link takt.runtime.Program#shape}; until the code is tried, that of the code
 *     which it follows, or empty. Once it is replaced, only {@link Programs#keysOf} that.
 * @param stages the names of the first batch's stages, and then those of an iteration, which have a
 *     prefix. Earlier releases stored only the former.
 * @param restOfJar its blocks after the first
 * @param acceptsReplay whether it takes over the state of a replay that is not checked
 * @param dropped see {@link DropCounts}; it counts the upgrade to this code too
 * @param inputFields see {@link LoadedJob#inputFields}; empty if unknown
 */
public record Code(
    String name,
    @Nullable BlockRef jar,
    Map<String, String> options,
    int revision,
    String shape,
    List<String> stages,
    @Since(2) Semantics semantics,
    @Since(2) List<Piece> restOfJar,
    @Since(2) boolean acceptsReplay,
    @Since(3) List<String> dropped,
    @Since(3) List<String> inputFields) {
  private static final String OF_ITERATION = "each iteration: ";

  /** A block whose name follows from the first one's; see {@link JarBlocks}. */
  public record Piece(int sizeBytes, int checksum) {}

  /** Code that has not been loaded or stored yet. */
  public static Code untried(String name, Map<String, String> options, int revision) {
    return new Code(
        name,
        null,
        options,
        revision,
        "",
        List.of(),
        Semantics.LATEST,
        List.of(),
        false,
        List.of(),
        List.of());
  }

  /** Untried code that is to take over the state of code with this shape. */
  public static Code following(
      String shape, String name, Map<String, String> options, int revision) {
    Semantics next =
        Programs.signedZeroStates(shape).isEmpty()
            ? Semantics.LATEST
            : Semantics.LATEST_SIGNED_ZERO;
    return new Code(
        name, null, options, revision, shape, List.of(), next, List.of(), false, List.of(),
        List.of());
  }

  /** With the latest semantics that every node of the cluster has. */
  public Code forLevelOf(Roster roster) {
    return EarlierSemantics.levelOf(semantics) >= 6 && !roster.hasLevel(6)
        ? with(EarlierSemantics.ofLevel5(semantics))
        : this;
  }

  public Code with(Semantics next) {
    return new Code(
        name,
        jar,
        options,
        revision,
        shape,
        stages,
        next,
        restOfJar,
        acceptsReplay,
        dropped,
        inputFields);
  }

  /** In order, and none for a built-in job. */
  public List<BlockRef> jarBlocks() {
    if (jar == null) {
      return List.of();
    }
    List<BlockRef> all = new ArrayList<>(List.of(jar));
    for (Piece piece : restOfJar) {
      all.add(new BlockRef(JarBlocks.idOf(jar.id(), all.size()), piece.sizeBytes, piece.checksum));
    }
    return all;
  }

  public Code withJar(List<BlockRef> blocks) {
    List<Piece> rest =
        blocks.stream()
            .skip(1)
            .map(block -> new Piece(block.sizeBytes(), block.checksum()))
            .toList();
    return new Code(
        name,
        blocks.get(0),
        options,
        revision,
        shape,
        stages,
        semantics,
        rest,
        acceptsReplay,
        dropped,
        inputFields);
  }

  /** The names of the first batch's stages. */
  public List<String> firstStages() {
    return stages.stream().filter(stage -> !stage.startsWith(OF_ITERATION)).toList();
  }

  /**
   * Whether it has as many stages as older code had for each kind of batch.
   *
   * @param iterationStages of the committed iterations, or 0 if there are none
   * @throws IllegalArgumentException if that is not known
   */
  public boolean canReplay(Code old, int iterationStages) {
    int first = firstStages().size();
    if (iterationStages > 0 && first == stages.size()) {
      if (name.equals(old.name)
          && options.equals(old.options)
          && contents().equals(old.contents())) {
        return true;
      }
      throw new IllegalArgumentException(
          "an earlier release took the job's upgrade, and did not note its stages; give 'takt upgrade' that code again, and then resume it");
    }
    return first == old.firstStages().size()
        && (iterationStages == 0 || iterationStages == stages.size() - first);
  }

  public DropCounts dropCounts() {
    return new DropCounts(dropped);
  }

  /**
   * With what loading it has shown. The option that names an upgrade's drops has then served, and
   * must not allow any in a later upgrade that repeats the options.
   */
  public Code tried(LoadedJob job) {
    Program program = job.program();
    return new Code(
        name,
        jar,
        withoutDrops(options),
        revision,
        program.shape(),
        Stream.concat(
                program.stages(program.firstCarry()).stream(),
                program.iterationStages().stream().map(stage -> OF_ITERATION + stage))
            .toList(),
        semantics,
        restOfJar,
        acceptsReplay,
        dropped,
        job.inputFields());
  }

  /**
   * Tried code that takes over from code with this shape and these drops.
   *
   * @param fieldsAfter see {@link LoadedJob#inputFieldsAfter}
   */
  public Code replacing(String olderShape, List<String> olderDrops, List<String> fieldsAfter) {
    DropCounts all = Programs.dropsAfter(new DropCounts(olderDrops), olderShape, shape);
    return new Code(
        name,
        jar,
        options,
        revision,
        shape,
        stages,
        semantics,
        restOfJar,
        acceptsReplay,
        all.paths(),
        fieldsAfter);
  }

  /** Only what is needed to load it again. */
  public Code replaced() {
    return new Code(
        name,
        jar,
        options,
        revision,
        Programs.keysOf(shape),
        List.of(),
        semantics,
        restOfJar,
        acceptsReplay,
        dropped,
        List.of());
  }

  /**
   * Whether this is the same jar with the same options as the revision before, only with later
   * semantics or after an accepted replay.
   */
  public boolean renews(Code before) {
    return (acceptsReplay || semantics != before.semantics)
        && name.equals(before.name)
        && withoutDrops(options).equals(withoutDrops(before.options))
        && contents().equals(before.contents());
  }

  /** Whether untried code with this jar is the same program, whatever its file is called. */
  public boolean isSameAs(Code untried, byte[] itsJar) {
    return withoutDrops(options).equals(withoutDrops(untried.options))
        && hasJar(itsJar)
        && (jar != null || name.equals(untried.name));
  }

  /**
   * Whether it is a jar that may rely on rules that are not {@linkplain Semantics#isStrict strict}.
   * A built-in job's code comes with the release, and so fits the latest rules.
   */
  public boolean isTolerant() {
    return jar != null && !semantics.isStrict();
  }

  private boolean hasJar(byte[] itsJar) {
    ByteBuf rest = Unpooled.wrappedBuffer(itsJar);
    for (BlockRef block : jarBlocks()) {
      if (!rest.isReadable(block.sizeBytes())
          || !Checksum.matches(block, rest.readSlice(block.sizeBytes()))) {
        return false;
      }
    }
    return !rest.isReadable();
  }

  private List<Piece> contents() {
    return jarBlocks().stream()
        .map(block -> new Piece(block.sizeBytes(), block.checksum()))
        .toList();
  }

  private static Map<String, String> withoutDrops(Map<String, String> options) {
    Map<String, String> own = new TreeMap<>(options);
    own.remove(Drops.OPTION);
    return own;
  }

  /** The same code as the next revision, to take over from a replay that may differ. */
  public Code afterAnyReplay() {
    return new Code(
        name,
        jar,
        options,
        revision + 1,
        shape,
        stages,
        semantics,
        restOfJar,
        true,
        dropped,
        inputFields);
  }
}
