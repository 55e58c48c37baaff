package takt.runtime.state;

import io.netty.buffer.ByteBufAllocator;
import java.lang.management.ManagementFactory;
import java.nio.file.*;
import java.util.*;
import takt.runtime.codec.*;
import takt.runtime.disk.*;

/** FOLDER KEYS MEMORY_MB SECONDS: one lane's histories of 50, read whole, under Zipf 0.6. */
public class Histories {
  static long cpu() { return ((com.sun.management.OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean()).getProcessCpuTime(); }
  static long io(String name) throws Exception {
    return Files.readAllLines(Path.of("/proc/self/io")).stream().filter(l -> l.startsWith(name)).mapToLong(l -> Long.parseLong(l.split(" ")[1])).sum();
  }
  static LaneState lane = new LaneState(64, ByteBufAllocator.DEFAULT);
  static KeyedStore store = lane.addKeyed(new StoreShape("h", "\"long\"", "[\"long\"]", Long.MAX_VALUE), 1, KeyHash.WHOLE, new Codecs().of(long[].class).type);
  static SplittableRandom random = new SplittableRandom(1);
  static long[] keys = new long[1024], hashes = new long[1024], value = new long[151];
  static int[] guesses = new int[1024];
  static long batch;

  static void run(java.util.function.LongSupplier next, boolean known) {
    lane.beforeStage();
    store.begin(batch, 100, 2048);
    for (int block = 0; block < 2; block++) {
      for (int i = 0; i < 1024; i++) { keys[i] = next.getAsLong(); hashes[i] = Hashes.ofKey(keys, i, 1); }
      store.prefetcher.guess(hashes, guesses, 1024, (g, n) -> {});
      for (int i = 0; i < 1024; i++) {
        int at = store.find(hashes[i], keys, i, 1, guesses[i]);
        if (at == 0) {
          if (known) throw new AssertionError("lost " + keys[i]);
          for (int w = 1; w < 151; w++) value[w] = random.nextLong();
          at = store.insert(hashes[i], keys, i, 1);
        } else {
          System.arraycopy(store.valueArray(at), store.valueStart(at) + 4, value, 1, 147);
          for (int w = 148; w < 151; w++) value[w] = random.nextLong();
        }
        value[0] = 150;
        store.write(hashes[i], at, new Words(value, 0, 151));
      }
    }
    lane.committed(batch++ - 1);
  }

  public static void main(String[] a) throws Exception {
    long count = Long.parseLong(a[1]);
    var folder = Class.forName("takt.platform.FolderDisk").getDeclaredConstructors()[0];
    folder.setAccessible(true);
    lane.keepIn(StateRoom.of(Long.parseLong(a[2]) << 20, new takt.engine.worker.StateFiles((takt.base.Disk) folder.newInstance(Path.of(a[0])))));
    BitSet all = new BitSet();
    all.set(0, 64);
    lane.assign(all, false);
    long[] made = {0};
    long t = System.nanoTime();
    while (made[0] < count) run(() -> made[0]++, false);
    System.out.printf("fill %.0f/s; ", count * 1e9 / (System.nanoTime() - t));
    java.util.function.LongSupplier zipf = () -> (long) (count * Math.pow(random.nextDouble(), 2.5));
    long span = Long.parseLong(a[3]) * 1_000_000_000;
    for (t = System.nanoTime(); System.nanoTime() - t < span / 2; ) run(zipf, true);
    List<Long> times = new ArrayList<>();
    long c = cpu(), r = io("read_bytes"), w = io("write_bytes");
    for (t = System.nanoTime(); System.nanoTime() - t < span; ) {
      long before = System.nanoTime();
      run(zipf, true);
      times.add((System.nanoTime() - before) / 1_000_000);
    }
    Collections.sort(times);
    double n = 2048.0 * times.size();
    long size = Files.walk(Path.of(a[0])).mapToLong(p -> p.toFile().length()).sum();
    System.out.printf("%.0f records/s, %.1f us CPU, %.0f B read, %.0f B written; batch p50 %d p99 %d worst %d ms; %d MB on disk%n",
        n * 1e9 / (System.nanoTime() - t), (cpu() - c) / n / 1e3, (io("read_bytes") - r) / n, (io("write_bytes") - w) / n,
        times.get(times.size() / 2), times.get(times.size() * 99 / 100), times.get(times.size() - 1), size >> 20);
    Runtime.getRuntime().halt(0);
  }
}
