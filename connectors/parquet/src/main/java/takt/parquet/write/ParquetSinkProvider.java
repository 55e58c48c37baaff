package takt.parquet.write;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import takt.api.connector.Sink;
import takt.api.connector.SinkContext;
import takt.api.connector.SinkProvider;
import takt.connectors.PathAddress;
import takt.connectors.Pins;
import takt.parquet.place.Place;
import takt.runtime.rows.Output;

/** Serves {@code parquet:PLACE?OPTIONS}. Each output's files go to a folder of its name. */
public final class ParquetSinkProvider implements SinkProvider {
  public static final String SCHEME = "parquet";

  private static final List<String> OPTIONS =
      List.of("roll", "roll_size", "compression", "decimal_scale", "time_unit", "append");
  private static final int FACTS_VERSION = 1;

  /** What a job from an export keeps, if it goes on in the same place. */
  private record Facts(SinkPin.Precision precision, List<ColumnType> tables) {}

  private final Place.Opener places;
  private final LongSupplier nanoClock;
  private final List<Output> outputs;

  public ParquetSinkProvider() {
    this(Place::open, System::nanoTime, List.of());
  }

  public ParquetSinkProvider(Place.Opener places, LongSupplier nanoClock, List<Output> outputs) {
    this.places = places;
    this.nanoClock = nanoClock;
    this.outputs = outputs;
  }

  /** Tells of the outputs' types in the job's code, since a context has only their spelling. */
  public ParquetSinkProvider knowing(List<Output> all) {
    return new ParquetSinkProvider(places, nanoClock, all);
  }

  @Override
  public String scheme() {
    return SCHEME;
  }

  /** The longest time between two commits. It is 0 for what a jar's sink of this scheme pins. */
  public static long gatheringMs(String pinned) {
    try {
      return SinkPin.read(pinned).rollMs() + RollingWriter.IDLE_COMMIT_MS;
    } catch (IOException anothers) {
      return 0;
    }
  }

  @Override
  public String pin(String address, SinkContext context) throws IOException {
    return pinFrom(address, "", context);
  }

  @Override
  public String pinFrom(String address, String facts, SinkContext context) throws IOException {
    PathAddress parsed = PathAddress.parse(address, OPTIONS);
    Place place = places.open(parsed.target());
    SinkPin pin = asked(parsed, place, context, List.of());
    Ledger ledger = new Ledger(place, context.jobId());
    if (!facts.isEmpty() && ledger.isUsed()) {
      Facts exported = Pins.read(facts, FACTS_VERSION, Facts.class);
      requireSamePrecision(pin, exported.precision());
      pin = pin.with(exported.tables());
    }
    pin = withTypesOfCode(pin, context);
    List<String> names =
        context.outputs().stream()
            .map(SinkContext.Output::name)
            .filter(name -> !name.equals(Output.REJECTS))
            .toList();
    if (parsed.choice("append", "false", "true").equals("false") && !ledger.isUsed()) {
      ledger.requireNoOthersRows(names);
    }
    ledger.found(names);
    return pin.write();
  }

  private static SinkPin asked(
      PathAddress parsed, Place place, SinkContext context, List<ColumnType> tables) {
    return new SinkPin(
        place.toString(),
        context.jobId(),
        parsed.amount("roll", "5m", PathAddress.TIME_UNITS, "1h"),
        parsed.amount("roll_size", "64m", PathAddress.SIZE_UNITS, "512m"),
        parsed.choice("compression", "snappy", "zstd", "none"),
        new SinkPin.Precision(
            parsed.number("decimal_scale", 18, 0, Scalars.DECIMAL_DIGITS),
            parsed.choice("time_unit", "micros", "millis", "nanos")),
        tables);
  }

  private static void requireSamePrecision(SinkPin pin, SinkPin.Precision was) {
    if (!pin.precision().equals(was)) {
      throw new IllegalArgumentException(
          "the files in %s have decimal_scale=%d and time_unit=%s; give those, or another place"
              .formatted(pin.place(), was.decimalScale(), was.timeUnit()));
    }
  }

  /** Takes the columns that the code has added, and refuses one whose type it has changed. */
  private SinkPin withTypesOfCode(SinkPin pin, SinkContext context) {
    List<ColumnType> tables = new ArrayList<>();
    for (SinkContext.Output output : context.outputs()) {
      Optional<ColumnType> pinned = pin.tableOf(output.name());
      Optional<ColumnType> own =
          outputs.stream()
              .filter(one -> one.name().equals(output.name()))
              .findAny()
              .map(ColumnType::of);
      if (pinned.isEmpty() || own.isEmpty()) {
        tables.add(
            pinned
                .or(() -> own)
                .orElseThrow(
                    () ->
                        new IllegalArgumentException(
                            "the code has no output '%s', so its types are not known"
                                .formatted(output.name()))));
      } else if (pinned.get().extendsRecord(own.get())) {
        tables.add(pinned.get());
      } else if (own.get().extendsRecord(pinned.get())) {
        tables.add(own.get());
      } else {
        throw new IllegalArgumentException(
            "the files of output '%s' have the columns %s, and the code has %s; keep their types, and add a column or an output instead"
                .formatted(output.name(), pinned.get().parts(), own.get().parts()));
      }
    }
    return pin.with(tables);
  }

  @Override
  public String facts(String pinned, SinkContext context) throws IOException {
    SinkPin pin = SinkPin.read(pinned);
    return Pins.write(FACTS_VERSION, new Facts(pin.precision(), pin.tables()));
  }

  /** Only the files' size, age and compression can change. */
  @Override
  public String repin(String pinned, String address, SinkContext context) throws IOException {
    SinkPin before = SinkPin.read(pinned);
    PathAddress parsed = PathAddress.parse(address, OPTIONS);
    SinkPin next = asked(parsed, places.open(parsed.target()), context, before.tables());
    if (!next.place().equals(before.place())) {
      throw new IllegalArgumentException("the job's sink is in " + before.place());
    }
    requireSamePrecision(next, before.precision());
    return next.write();
  }

  @Override
  public String widen(String pinned, SinkContext before, SinkContext after) throws IOException {
    return withTypesOfCode(SinkPin.read(pinned), after).write();
  }

  @Override
  public Sink open(String pinned, SinkContext context) throws IOException {
    SinkPin pin = withTypesOfCode(SinkPin.read(pinned), context);
    Place place = places.open(pin.place());
    return shard -> RollingWriter.claim(pin, place, context, nanoClock);
  }
}
