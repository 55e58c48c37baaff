package takt.runtime;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongSupplier;
import takt.api.Job;
import takt.api.connector.GivenOptions;
import takt.api.connector.Semantics;
import takt.runtime.plan.Definition;
import takt.runtime.plan.JobShape;
import takt.runtime.state.DropCounts;
import takt.runtime.state.KeyLookup;

/** Turns a user's job into a program. */
public final class Programs {
  private Programs() {}

  /**
   * @throws IllegalArgumentException with a message for the user, if the definition or an option is
   *     wrong
   */
  public static Program compile(Job job, Map<String, String> options) {
    return compile(job, options, System::nanoTime);
  }

  /**
   * @param nanoClock used only for {@link Lane#takeLoad}, on the lane's thread; if it stands still,
   *     every record counts the same
   */
  public static Program compile(Job job, Map<String, String> options, LongSupplier nanoClock) {
    return compile(job, options, Semantics.LATEST, nanoClock);
  }

  /** Makes a program that computes as it did in the release that had these semantics. */
  public static Program compile(
      Job job, Map<String, String> options, Semantics semantics, LongSupplier nanoClock) {
    return compile(job, options, semantics, DropCounts.NONE, "", nanoClock);
  }

  /**
   * Makes a program that loads nothing of what the job's upgrades have dropped.
   *
   * @param storedShape the {@link Program#shape} of the state that it is to work on, whose keys
   *     keep their words; empty if there is none
   */
  public static Program compile(
      Job job,
      Map<String, String> options,
      Semantics semantics,
      DropCounts dropped,
      String storedShape,
      LongSupplier nanoClock) {
    Program program = define(job, options, new Definition(semantics), dropped, nanoClock);
    // A key's codec is made before its state has a name, so only a whole definition can be matched.
    Definition again =
        storedShape.isEmpty()
            ? null
            : JobShape.keepingKeys(program.shape(), storedShape, semantics);
    return again == null ? program : define(job, options, again, dropped, nanoClock);
  }

  private static Program define(
      Job job,
      Map<String, String> options,
      Definition definition,
      DropCounts dropped,
      LongSupplier nanoClock) {
    Map<String, String> ofJob = new HashMap<>(options);
    Drops drops = Drops.parse(Objects.requireNonNullElse(ofJob.remove(Drops.OPTION), ""), dropped);
    GivenOptions given = new GivenOptions(ofJob);
    define(job, definition, given);
    given.requireAllAsked("job");
    return definition.finish(job.getClass().getClassLoader(), drops, given.defaults(), nanoClock);
  }

  /** The names of the options that a job asks for when it is given these. */
  public static Set<String> askedOptions(
      Job job, Map<String, String> options, Semantics semantics) {
    GivenOptions given = new GivenOptions(options);
    define(job, new Definition(semantics), given);
    return given.asked();
  }

  private static void define(Job job, Definition definition, GivenOptions given) {
    try (var unused = new ContextLoader(job.getClass().getClassLoader())) {
      job.define(definition, given);
    } catch (IllegalArgumentException e) {
      throw e;
    } catch (RuntimeException | Error e) {
      throw new IllegalArgumentException("The job's define method failed: " + e, e);
    }
  }

  /**
   * The names of the states, in a {@link Program#shape}, that may hold {@code -0.0} as a key of its
   * own.
   */
  public static List<String> signedZeroStates(String shape) {
    return JobShape.signedZeroStates(shape);
  }

  /** The outputs of a program with this {@link Program#shape}. */
  public static List<OutputSchema> outputs(String shape) {
    return JobShape.outputsOf(shape);
  }

  /** The names of the counters of a program with this {@link Program#shape}. */
  public static List<String> counters(String shape) {
    return JobShape.counters(shape);
  }

  /** As much of a {@link Program#shape} as compiling its program again needs. */
  public static String keysOf(String shape) {
    return JobShape.ofKeys(shape);
  }

  /** Counts what an upgrade from one {@link Program#shape} to another drops. */
  public static DropCounts dropsAfter(DropCounts before, String olderShape, String newerShape) {
    return JobShape.dropsAfter(before, olderShape, newerShape);
  }

  /**
   * The shape that a promoted shadow's code must be able to follow. Its state is its own. Its
   * outputs and parameters are the live job's, and so is any state that it must drop.
   */
  public static String shapeAtPromotion(String shadowShape, String liveShape) {
    return JobShape.stateBehind(shadowShape, liveShape);
  }

  /** The names of the states that one {@link Program#shape} has, and another lacks. */
  public static List<String> statesOnlyIn(String shape, String otherShape) {
    return JobShape.statesOnlyIn(shape, otherShape);
  }

  /** Looks for a key in the checkpoints of a program with this shape. */
  public static KeyLookup lookup(String shape, DropCounts dropped, String state, String key) {
    return JobShape.lookup(shape, dropped, state, key);
  }
}
