package takt.base;

/**
 * What a process sees of the running system, by which those that share its cores find each other.
 *
 * @param boot the same in all containers of a system; 0 if unknown. Virtual machines that were
 *     cloned from a running one may have the same too.
 * @param network the number of the process's network namespace
 * @param addresses a hash of that namespace's addresses, which tells such clones apart
 */
public record Kernel(long boot, long network, int addresses) {
  public static final Kernel UNKNOWN = new Kernel(0, 0, 0);

  public boolean isKnown() {
    return boot != 0;
  }
}
