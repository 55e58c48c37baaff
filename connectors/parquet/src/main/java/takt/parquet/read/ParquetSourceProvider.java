package takt.parquet.read;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import takt.api.connector.InputLostException;
import takt.api.connector.Source;
import takt.api.connector.SourceContext;
import takt.api.connector.SourceProvider;
import takt.connectors.PathAddress;
import takt.connectors.format.AvroRecords;
import takt.connectors.format.DecodeException;
import takt.parquet.place.Place;
import takt.parquet.read.SourcePin.Layout;
import takt.parquet.read.SourcePin.PinnedFile;

/** Serves {@code parquet:PLACE?OPTIONS}. The list of files is fixed at submit. */
public final class ParquetSourceProvider implements SourceProvider {
  private static final List<String> OPTIONS = List.of("records", "partitions", "include", "zone");

  private final Place.Opener places;

  public ParquetSourceProvider() {
    this(Place::open);
  }

  public ParquetSourceProvider(Place.Opener places) {
    this.places = places;
  }

  @Override
  public String scheme() {
    return "parquet";
  }

  @Override
  public String pin(String address, SourceContext context) throws IOException {
    PathAddress parsed = PathAddress.parse(address, OPTIONS);
    int records = parsed.number("records", 10_000, 1, 10_000_000);
    int partitions = parsed.number("partitions", 1, 1, Listing.MAX_FILES);
    boolean isUtc = parsed.choice("zone", "none", "UTC").equals("UTC");
    Place place = places.open(parsed.target());
    AvroRecords job = new AvroRecords(context);
    List<PinnedFile> files = new ArrayList<>();
    List<Layout> layouts = new ArrayList<>();
    for (Map.Entry<String, Long> file :
        Listing.of(place, parsed.options().get("include")).entrySet()) {
      String name = file.getKey();
      String version = place.versionOf(name);
      try {
        Footer footer = Footer.of(new InputFile(place, name, version, file.getValue()));
        Layout layout = layoutOf(name, footer, job, isUtc);
        if (!layouts.contains(layout)) {
          job.check(layout.avro());
          layouts.add(layout);
        }
        files.add(
            new PinnedFile(name, version, file.getValue(), footer.rows(), layouts.indexOf(layout)));
      } catch (InputLostException e) {
        throw new IllegalArgumentException(e.getMessage(), e);
      } catch (DecodeException e) {
        throw new IllegalArgumentException(
            "%s/%s does not fit the job's records: %s%s"
                .formatted(place, name, e.getMessage(), adviceFor(e)),
            e);
      }
    }
    return new SourcePin(
            place.toString(), records, Math.min(partitions, files.size()), isUtc, files, layouts)
        .write();
  }

  private static String adviceFor(DecodeException misfit) {
    return String.valueOf(misfit.getMessage()).matches(".*(whole number, .*|as an )Instant")
        ? ". If the column has times without a zone, and they are in UTC, add ?zone=UTC"
        : "";
  }

  private static Layout layoutOf(String name, Footer footer, AvroRecords job, boolean isUtc)
      throws DecodeException {
    List<String> header = new ArrayList<>(footer.columns());
    Listing.keysInPath(name).stream().filter(key -> !header.contains(key)).forEach(header::add);
    List<String> taken = job.taken(header);
    for (String column : taken) {
      if (!footer.columns().contains(column)) {
        throw new DecodeException(
            "%s is only in the name of its folder, and Takt reads only columns".formatted(column));
      }
    }
    return new Layout(header, taken, new RowAssembly(footer.schema(), taken, isUtc).avroSchema());
  }

  @Override
  public Source open(String pinned, SourceContext context) throws IOException {
    SourcePin pin = SourcePin.read(pinned);
    AvroRecords job = new AvroRecords(context);
    try {
      for (Layout layout : pin.layouts()) {
        if (!layout.taken().containsAll(job.taken(layout.header()))) {
          throw new DecodeException(
              "the job reads only the columns " + layout.taken() + ", as it did at submit");
        }
        job.check(layout.avro());
      }
    } catch (DecodeException e) {
      throw new IllegalArgumentException(
          "the code does not fit the files in %s: %s".formatted(pin.place(), e.getMessage()), e);
    }
    return new ParquetSource(pin, places.open(pin.place()), job);
  }
}
