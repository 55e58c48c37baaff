package takt.sim.drill;

/**
 * What the coordinator did in a period of a drill.
 *
 * @param deaths how often a worker was marked down that had not been struck
 * @param evictions how often the job left workers out as slow or starved
 * @param attempts those that were started
 */
public record Remedies(int deaths, int evictions, int attempts) {
  public static final Remedies NONE = new Remedies(0, 0, 0);

  public Remedies plus(Remedies other) {
    return new Remedies(
        deaths + other.deaths, evictions + other.evictions, attempts + other.attempts);
  }

  @Override
  public String toString() {
    return "%d false deaths, %d evictions, %d attempts".formatted(deaths, evictions, attempts);
  }
}
