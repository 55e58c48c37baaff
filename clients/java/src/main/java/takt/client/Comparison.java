package takt.client;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How a shadow's rows differ from its live job's, in the same batches. Only the columns that both
 * have count, and of a reject only which record it is.
 *
 * @param outputs those that both jobs have, in the live job's order
 * @param differences the first few, in the order of their batches
 */
public record Comparison(
    String live,
    String shadow,
    long fromBatch,
    long throughBatch,
    List<Output> outputs,
    List<String> outputsOnlyInLive,
    List<String> outputsOnlyInShadow,
    List<Difference> differences) {
  /**
   * What to compare.
   *
   * @param fromBatch null for the last {@link #USUAL_BATCHES}, but for the shadow's history
   * @param throughBatch null for the last that both have committed
   * @param output null for all
   * @param shown how many differences to list
   */
  public record Request(
      @Nullable Long fromBatch, @Nullable Long throughBatch, @Nullable String output, long shown) {
    public static final long USUAL_BATCHES = 3000;
    public static final int USUAL_SHOWN = 10;
    public static final int MOST_SHOWN = 1_000_000;
    public static final Request USUAL = new Request(null, null, null, USUAL_SHOWN);

    public Request {
      if (shown < 0 || shown > MOST_SHOWN) {
        throw new IllegalArgumentException(
            "cannot list " + shown + " differences; give 0 to " + MOST_SHOWN);
      }
    }
  }

  /**
   * The counts of one output's rows.
   *
   * @param changed pairs of rows that came of the same record, or of a timer or window of the same
   *     time
   * @param changedByColumn in how many of those each column differs
   */
  public record Output(
      String name,
      long same,
      long changed,
      long onlyInLive,
      long onlyInShadow,
      Map<String, Long> changedByColumn,
      List<String> columnsOnlyInLive,
      List<String> columnsOnlyInShadow) {
    public long different() {
      return changed + onlyInLive + onlyInShadow;
    }
  }

  /**
   * A row that only one job has, or that has changed. Each side has all its columns, or is null.
   *
   * @param record {@code PARTITION:OFFSET} of the input record that it came of; empty for a timer's
   *     or a window's row
   */
  public record Difference(
      String output,
      long batch,
      String record,
      @Nullable Map<String, @Nullable Object> live,
      @Nullable Map<String, @Nullable Object> shadow) {}

  /** How many rows differ, in all outputs. */
  public long different() {
    return outputs.stream().mapToLong(Output::different).sum();
  }
}
