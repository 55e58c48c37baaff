package takt.base;

/**
 * What a process has lately had of its machine's CPU time.
 *
 * @param usedMillicores by all its threads but the compilers, whose work ends
 * @param leftMillicores how much more it could have had. Processes on the same cores share that.
 * @param stolenPercent how much of the time that the machine wanted went to other guests of its
 *     host
 * @param compilingPercent how much of its cores' time its compilers took or waited for
 */
public record CpuUse(
    int usedMillicores, int leftMillicores, int stolenPercent, @Added(6) int compilingPercent) {
  /** A system that does not tell is taken to have room. */
  public static final CpuUse UNKNOWN = new CpuUse(0, Integer.MAX_VALUE, 0, 0);
}
