package takt.runtime;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * The rejects of a batch, or of a part of one, that came from an exception which the job did not
 * mean to throw. The sum of the parts does not depend on how the batch was divided.
 *
 * @param firings how many timers and windows fired, which can throw as records can
 * @param count how many such rejects there were
 * @param origins the lowest hashes of their records' origins, sorted and distinct
 * @param example describes the exception of the first of those origins
 * @param gates in the order of their numbers; none in a job all of whose records take one way
 */
public record Errors(long firings, long count, long[] origins, String example, List<Tally> gates) {
  /**
   * How many records passed a {@link takt.runtime.exec.RecordGate}, and were struck behind it.
   *
   * @param overlap how many strikes, over several batches, one input record may have caused through
   *     timers or windows; 0 if none of those was struck
   */
  public record Tally(int gate, long passed, long struck, int overlap) {
    /** What a gate counts. It is the top bits of the gate's number. */
    public enum Kind {
      RECORDS,
      /** An operator's timers or windows. */
      FIRINGS,
      /** The records of a window or join. Those that are late count as struck. */
      LATENESS,
      /** No gate, but a stage. Its overlap is the most records and timers that one record made. */
      FAN_OUT;

      private static final int SHIFT = 28;

      public int gate(int number) {
        return ordinal() << SHIFT | number;
      }

      boolean has(int gate) {
        return gate >>> SHIFT == ordinal();
      }

      /** The stage of a gate that is not one of lateness. */
      static int stageOf(int gate) {
        return (gate & ((1 << SHIFT) - 1)) >>> Short.SIZE;
      }
    }

    public Tally(int gate, long passed, long struck) {
      this(gate, passed, struck, 0);
    }

    public boolean is(Kind kind) {
      return kind.has(gate);
    }

    public Tally plus(Tally other) {
      return new Tally(
          gate, passed + other.passed, struck + other.struck, Math.max(overlap, other.overlap));
    }
  }

  public static final Errors NONE = new Errors(0, 0, new long[0], "", List.of());

  private static final int MAX_ORIGINS = 32;

  public static Errors ofOne(long originHash, String description) {
    return new Errors(0, 1, new long[] {originHash}, description, List.of());
  }

  public static Errors ofWork(long firings, List<Tally> gates) {
    return firings == 0 && gates.isEmpty() ? NONE : new Errors(firings, 0, NONE.origins, "", gates);
  }

  public Errors plus(Errors other) {
    if (other.count == 0) {
      return other.firings == 0 && other.gates.isEmpty()
          ? this
          : new Errors(firings + other.firings, count, origins, example, gatesWith(other));
    }
    if (count == 0) {
      return other.plus(this);
    }
    int order = Long.compare(origins[0], other.origins[0]);
    boolean first = (order != 0 ? order : example.compareTo(other.example)) <= 0;
    long[] lowest =
        LongStream.concat(Arrays.stream(origins), Arrays.stream(other.origins))
            .sorted()
            .distinct()
            .limit(MAX_ORIGINS)
            .toArray();
    return new Errors(
        firings + other.firings,
        count + other.count,
        lowest,
        first ? example : other.example,
        gatesWith(other));
  }

  private List<Tally> gatesWith(Errors other) {
    Map<Integer, Tally> sums = new TreeMap<>();
    gates.forEach(tally -> sums.put(tally.gate, tally));
    other.gates.forEach(tally -> sums.merge(tally.gate, tally, Tally::plus));
    return List.copyOf(sums.values());
  }

  /** How many records were struck. While they are few, one that fanned out counts once. */
  public long records() {
    return origins.length < MAX_ORIGINS ? origins.length : count;
  }
}
