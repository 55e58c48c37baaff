package takt.sim.archive;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import takt.engine.job.ArchiveStore;
import takt.engine.job.EarlierCheckpoints;
import takt.engine.job.Export;
import takt.engine.job.Pack;
import takt.simworld.Simulation;

/**
 * One prefix of an object store. While it is in trouble, calls are slow, requests and answers are
 * lost, and writes and deletions take effect long after their callers have given up.
 */
public final class SimBucket implements ArchiveStore {
  private static final long CALL_NANOS = 20_000_000;
  private static final String CUT_SHORT = "cut short";

  private final Simulation sim;
  private final RandomGenerator random;
  private final String address;
  private final NavigableMap<String, Versioned> objects = new TreeMap<>();
  private Runnable observer = () -> {};
  private long versions;
  private long writtenBytes;
  private long troubleUntilMs;
  private boolean isAway;
  private boolean leavesOnceChanged;
  private long callNanos = CALL_NANOS;
  private boolean refusesPacks;
  private boolean dropsPacks;
  private long takeoverMs;
  private long describedAtMs;

  public SimBucket(Simulation sim, String address) {
    this.sim = sim;
    this.address = address;
    random = new SplittableRandom(31 * sim.seed() + address.hashCode());
  }

  public void trouble(long durationMs) {
    troubleUntilMs = sim.millis() + durationMs;
  }

  /** Another simulation's cluster reaches it all the same. */
  public void setAway(boolean away) {
    isAway = away;
  }

  /** Has the next description with other decisions stored, and the store away before it answers. */
  public void goAwayOnceChanged() {
    leavesOnceChanged = true;
  }

  /** Calls then take so long. */
  public void setCallMs(long millis) {
    callNanos = millis * 1_000_000;
  }

  /** Workers then cannot write, and the leader can. */
  public void setRefusesPacks(boolean refuses) {
    refusesPacks = refuses;
  }

  /** Workers' writes then succeed and leave nothing, as if they went to another store. */
  public void setDropsPacks(boolean drops) {
    dropsPacks = drops;
  }

  /**
   * A restored job's takeover then wins only if the description has stayed as it is for so long.
   */
  public void setTakeoverTime(long millis) {
    takeoverMs = millis;
  }

  /** Leaves half of an object. */
  public void cutShort(String name) {
    byte[] whole = peek(name).bytes();
    objects.put(name, new Versioned(Arrays.copyOf(whole, whole.length / 2), CUT_SHORT));
  }

  boolean isCutShort(String name) {
    return peek(name).version().equals(CUT_SHORT);
  }

  /** Hears of each change, in an event of its own. */
  void observe(Runnable listener) {
    observer = listener;
  }

  public @Nullable Export description() {
    Versioned found = objects.get(DESCRIPTION);
    return found == null ? null : Export.FORMAT.decode(found.bytes());
  }

  /** The export that a submit would read of it at this instant. */
  public Export newestWhole() {
    Map<String, Long> sizes = sizesUnder(Pack.FOLDER);
    return EarlierCheckpoints.newestWhole(
        requireNonNull(description()), pack -> pack.isWholeAmong(sizes));
  }

  /** What it holds at this instant. A change to that is damage. */
  public Map<String, Versioned> objects() {
    return objects;
  }

  public long writtenBytes() {
    return writtenBytes;
  }

  @Override
  public OptionalLong sizeOf(String name) throws IOException {
    Versioned found = readVersioned(name);
    return found.version().equals(ABSENT)
        ? OptionalLong.empty()
        : OptionalLong.of(found.bytes().length);
  }

  @Override
  public String versionOf(String name) throws IOException {
    return readVersioned(name).version();
  }

  @Override
  public byte[] read(String name, long offset, int length) throws IOException {
    byte[] all = readVersioned(name).bytes();
    return Arrays.copyOfRange(
        all, (int) Math.min(all.length, offset), (int) Math.min(all.length, offset + length));
  }

  @Override
  public Versioned readVersioned(String name) throws IOException {
    return call(() -> peek(name));
  }

  @Override
  public void write(String name, byte[] bytes) throws IOException {
    boolean isPack = !name.equals(BEFORE_CHANGE);
    if (refusesPacks && isPack) {
      throw new IOException(address + " is out of reach");
    }
    var unused = call(() -> dropsPacks && isPack ? "" : put(name, bytes));
  }

  @Override
  public Optional<String> replace(String name, String version, byte[] bytes) throws IOException {
    if (takeoverMs > 0 && requireNonNull(Export.FORMAT.decode(bytes).growth()).serial() <= 0) {
      if (sim.millis() - describedAtMs < takeoverMs) {
        return Optional.empty();
      }
    }
    Export before = leavesOnceChanged ? description() : null;
    Optional<String> written =
        call(
            () ->
                peek(name).version().equals(version)
                    ? Optional.of(put(name, bytes))
                    : Optional.empty());
    if (before != null && decisionsOf(before) != decisionsOf(requireNonNull(description()))) {
      leavesOnceChanged = false;
      isAway = true;
      throw new IOException(address + " has not answered");
    }
    return written;
  }

  private static long decisionsOf(Export description) {
    return requireNonNull(description.growth()).decisions();
  }

  /** What a submit puts in the place of a description whose change was withdrawn. */
  public @Nullable Export beforeChange() {
    Versioned found = objects.get(BEFORE_CHANGE);
    return found == null || isCutShort(BEFORE_CHANGE) ? null : Export.FORMAT.decode(found.bytes());
  }

  @Override
  public Map<String, Long> list(String prefix) throws IOException {
    return call(() -> sizesUnder(prefix));
  }

  private Map<String, Long> sizesUnder(String prefix) {
    Map<String, Long> sizes = new TreeMap<>();
    objects
        .subMap(prefix, prefix + Character.MAX_VALUE)
        .forEach((name, its) -> sizes.put(name, (long) its.bytes().length));
    return sizes;
  }

  @Override
  public void delete(String name) throws IOException {
    var unused =
        call(
            () -> {
              sim.after(0, observer);
              return objects.remove(name) != null;
            });
  }

  private Versioned peek(String name) {
    return objects.getOrDefault(name, new Versioned(new byte[0], ABSENT));
  }

  private String put(String name, byte[] bytes) {
    String version = "v" + ++versions;
    objects.put(name, new Versioned(bytes, version));
    describedAtMs = name.equals(DESCRIPTION) ? sim.millis() : describedAtMs;
    writtenBytes += name.equals(DESCRIPTION) || name.equals(BEFORE_CHANGE) ? 0 : bytes.length;
    sim.after(0, observer);
    return version;
  }

  private <T> T call(Supplier<T> request) throws IOException {
    Simulation.spend(strikes() ? 50 * CALL_NANOS : callNanos);
    if ((isAway && sim.currentMachine() != null) || strikes()) {
      throw new IOException(address + " is out of reach");
    }
    if (strikes()) {
      sim.after(
          random.nextBoolean() ? 0 : random.nextLong(5_000),
          () -> {
            var unused = request.get();
          });
      throw new IOException(address + " has not answered");
    }
    return request.get();
  }

  private boolean strikes() {
    return sim.millis() < troubleUntilMs && random.nextInt(10) == 0;
  }

  @Override
  public String toString() {
    return address;
  }
}
