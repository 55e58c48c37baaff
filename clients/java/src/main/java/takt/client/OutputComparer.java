package takt.client;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import takt.runtime.OutputSchema;
import takt.runtime.RowReader;
import takt.runtime.rows.Output;
import takt.runtime.rows.Places;

/** Compares one output of a live job and of its shadow, a batch at a time. */
final class OutputComparer {
  /** About what a row takes without its values, and what each of those takes without its text. */
  private static final int ROW_BYTES = 200;

  private static final int VALUE_BYTES = 40;

  /** A reject's reason may name a class or a line, so only these say which record it is. */
  private static final List<String> OF_A_REJECT = List.of("batch", "partition", "offset");

  /**
   * What a row came of.
   *
   * @param partition -1 for a timer or a window, whose number depends on the code's other steps
   */
  private record Origin(long partition, long offset) {
    static final Comparator<Origin> ORDER =
        Comparator.comparingLong(Origin::partition).thenComparingLong(Origin::offset);
  }

  private record Key(Origin origin, List<@Nullable Object> common) {}

  private record Row(Key key, List<@Nullable Object> all) {}

  /** One job's rows of the current batch. */
  final class Side {
    private final OutputSchema schema;
    private final RowReader reader;
    private final int[] commonColumns;
    private final List<Row> rows = new ArrayList<>();

    private Side(OutputSchema schema) {
      this.schema = schema;
      reader = RowReader.withPlaces(schema);
      commonColumns = common.stream().mapToInt(schema::indexOf).toArray();
    }

    /** Takes those of some blocks' rows that are this output's. */
    void add(byte[] blocks, Room room) {
      reader.open(blocks);
      while (reader.next()) {
        List<@Nullable Object> all = reader.values();
        room.reserve(weightOf(all));
        List<@Nullable Object> shared = new ArrayList<>(commonColumns.length);
        for (int column : commonColumns) {
          shared.add(all.get(column));
        }
        rows.add(new Row(new Key(origin(), shared), all));
      }
    }

    private Origin origin() {
      Places places = reader.places();
      int row = reader.index();
      return places == null
          ? new Origin(-1, 0)
          : new Origin(places.isOfFiring(row) ? -1 : places.partition(row), places.offset(row));
    }

    private @Nullable Map<String, @Nullable Object> named(@Nullable Row row) {
      if (row == null) {
        return null;
      }
      Map<String, @Nullable Object> values = new LinkedHashMap<>();
      for (int i = 0; i < schema.columns().size(); i++) {
        values.put(schema.columns().get(i).name(), row.all().get(i));
      }
      return values;
    }

    private List<String> columnsNotIn(Side other) {
      return schema.columns().stream()
          .filter(column -> !other.schema.columns().contains(column))
          .map(OutputSchema.Column::name)
          .toList();
    }
  }

  private final List<String> common;
  final Side live;
  final Side shadow;
  private final Map<String, Long> changedByColumn = new LinkedHashMap<>();
  private long same;
  private long changed;
  private long onlyInLive;
  private long onlyInShadow;

  OutputComparer(OutputSchema ofLive, OutputSchema ofShadow) {
    common =
        ofLive.columns().stream()
            .filter(ofShadow.columns()::contains)
            .map(OutputSchema.Column::name)
            .filter(name -> !ofLive.name().equals(Output.REJECTS) || OF_A_REJECT.contains(name))
            .toList();
    live = new Side(ofLive);
    shadow = new Side(ofShadow);
  }

  static long weightOf(Collection<@Nullable Object> values) {
    return ROW_BYTES
        + values.stream()
            .mapToLong(
                value -> VALUE_BYTES + (value instanceof String text ? 2L * text.length() : 0))
            .sum();
  }

  /**
   * Counts the batch's rows, and forgets them. Rows that are equal cancel, and the rest pair by
   * origin.
   */
  void endBatch(long batch, Consumer<Supplier<Comparison.Difference>> differences) {
    Map<Key, Deque<Row>> unmatched = new LinkedHashMap<>();
    live.rows.forEach(
        row -> unmatched.computeIfAbsent(row.key(), any -> new ArrayDeque<>(1)).add(row));
    Map<Origin, Deque<Row>> ofShadow = new TreeMap<>(Origin.ORDER);
    for (Row row : shadow.rows) {
      Deque<Row> equal = unmatched.get(row.key());
      if (equal != null && equal.poll() != null) {
        same++;
      } else {
        ofShadow.computeIfAbsent(row.key().origin(), any -> new ArrayDeque<>(1)).add(row);
      }
    }
    Map<Origin, Deque<Row>> ofLive = new TreeMap<>(Origin.ORDER);
    unmatched.values().stream()
        .flatMap(Deque::stream)
        .forEach(
            row -> ofLive.computeIfAbsent(row.key().origin(), any -> new ArrayDeque<>(1)).add(row));
    Set<Origin> origins = new TreeSet<>(Origin.ORDER);
    origins.addAll(ofLive.keySet());
    origins.addAll(ofShadow.keySet());
    for (Origin origin : origins) {
      Deque<Row> own = ofLive.getOrDefault(origin, new ArrayDeque<>(0));
      Deque<Row> its = ofShadow.getOrDefault(origin, new ArrayDeque<>(0));
      while (!own.isEmpty() || !its.isEmpty()) {
        Row left = own.poll();
        Row right = its.poll();
        count(left, right);
        String record = origin.partition() < 0 ? "" : origin.partition() + ":" + origin.offset();
        differences.accept(
            () ->
                new Comparison.Difference(
                    live.schema.name(), batch, record, live.named(left), shadow.named(right)));
      }
    }
    live.rows.clear();
    shadow.rows.clear();
  }

  Comparison.Output counts() {
    return new Comparison.Output(
        live.schema.name(),
        same,
        changed,
        onlyInLive,
        onlyInShadow,
        changedByColumn,
        live.columnsNotIn(shadow),
        shadow.columnsNotIn(live));
  }

  private void count(@Nullable Row ofLive, @Nullable Row ofShadow) {
    if (ofLive == null) {
      onlyInShadow++;
    } else if (ofShadow == null) {
      onlyInLive++;
    } else {
      changed++;
      for (int i = 0; i < common.size(); i++) {
        if (!Objects.equals(ofLive.key().common().get(i), ofShadow.key().common().get(i))) {
          changedByColumn.merge(common.get(i), 1L, Long::sum);
        }
      }
    }
  }
}
