package takt.sim.scenario;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import takt.api.Job;
import takt.api.ListSpec;
import takt.api.ListState;
import takt.api.Options;
import takt.api.Pipeline;
import takt.api.StateSpec;
import takt.sim.workload.Row;
import takt.sim.workload.Workload;

/**
 * Each key has two lists that grow past a page, shrink and are cleared, and one also expires. Each
 * row is a hash of all their elements.
 */
public record Histories(int keys, long expiryMs) implements Workload, Job {
  public record Draw(long key, long bits) {}

  @Override
  public Job job() {
    return this;
  }

  @Override
  public void define(Pipeline pipeline, Options options) {
    ListSpec<String> all = ListSpec.of("all", String.class);
    ListSpec<String> recent =
        ListSpec.of("recent", String.class).expiringAfter(Duration.ofMillis(expiryMs));
    pipeline
        .source(Draw.class)
        .keyBy(Draw::key)
        .with(all, recent)
        .map(
            StateSpec.of("hash", Long.class),
            Long.class,
            (draw, hash, context) -> {
              hash.set(change(draw, hash.orElse(0L), List.of(hash.list(all), hash.list(recent))));
              return hash.orElse(0L);
            })
        .outputWithOrigin("hashes");
  }

  private static long change(Draw draw, long before, List<ListState<String>> lists) {
    SplittableRandom random = new SplittableRandom(draw.bits());
    long hash = before;
    for (ListState<String> list : lists) {
      if (random.nextInt(30) == 0) {
        list.clear();
      }
      for (int left = someCount(random, 5); left > 0; left--) {
        int times = random.nextInt(60) == 0 ? 40 : random.nextInt(4);
        list.add(Long.toString(random.nextLong()).repeat(times));
      }
      for (int left = someCount(random, 3); left > 0 && !list.isEmpty(); left--) {
        hash += list.removeFirst().hashCode();
      }
      for (String element : list) {
        hash = 31 * hash + element.hashCode();
      }
    }
    return hash;
  }

  private static int someCount(SplittableRandom random, int usuallyUnder) {
    return random.nextInt(random.nextInt(20) == 0 ? 100 : usuallyUnder);
  }

  @Override
  public Draw decode(long bits) {
    return new Draw(Math.floorMod(bits, keys), bits);
  }

  @Override
  public PlainLoop newLoop(long intervalMs) {
    return new Loop(intervalMs);
  }

  private record Element(String text, long addedMs) {}

  private final class Loop implements PlainLoop {
    private final long intervalMs;
    private final Map<Long, List<ListState<String>>> lists = new HashMap<>();
    private final long[] hashes = new long[keys];
    private long clockMs;

    Loop(long intervalMs) {
      this.intervalMs = intervalMs;
    }

    @Override
    public List<Row> run(long batch, List<Input> records, Map<String, String> parameters) {
      clockMs = batch * intervalMs;
      List<Row> rows = new ArrayList<>();
      for (Input in : records) {
        Draw draw = decode(in.bits());
        List<ListState<String>> its =
            lists.computeIfAbsent(
                draw.key(), key -> List.of(new PlainList(Long.MAX_VALUE), new PlainList(expiryMs)));
        long hash = change(draw, hashes[(int) draw.key()], its);
        hashes[(int) draw.key()] = hash;
        rows.add(Row.of("hashes", batch, (long) in.partition(), in.offset(), hash));
      }
      return rows;
    }

    private final class PlainList implements ListState<String> {
      private final long lifeMs;
      private final List<Element> elements = new ArrayList<>();

      PlainList(long lifeMs) {
        this.lifeMs = lifeMs;
      }

      private List<Element> alive() {
        elements.removeIf(element -> clockMs - element.addedMs() >= lifeMs);
        return elements;
      }

      @Override
      public int size() {
        return alive().size();
      }

      @Override
      public String get(int index) {
        return alive().get(index).text();
      }

      @Override
      public void add(String text) {
        elements.add(new Element(text, clockMs));
      }

      @Override
      public String removeFirst() {
        return alive().remove(0).text();
      }

      @Override
      public void clear() {
        elements.clear();
      }

      @Override
      public Iterator<String> iterator() {
        return alive().stream().map(Element::text).iterator();
      }
    }
  }
}
