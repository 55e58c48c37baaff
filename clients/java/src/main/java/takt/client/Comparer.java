package takt.client;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import takt.engine.job.JobRecord;
import takt.engine.job.Shadowing;

/** Makes a {@link Comparison}. It reads both jobs side by side, and holds one batch of each. */
final class Comparer {
  private final TaktClient client;
  private final JobRecord live;
  private final JobRecord shadow;
  private final Comparison.Request request;
  private final Room room;
  private final List<OutputComparer> outputs = new ArrayList<>();
  private final List<Comparison.Difference> differences = new ArrayList<>();

  Comparer(TaktClient client, JobRecord shadow, Comparison.Request request, Room room) {
    this.client = client;
    this.shadow = shadow;
    this.request = request;
    this.room = room;
    live = client.catalog().liveJobOf(shadow);
  }

  Comparison run() {
    JobStatus ofLive = JobStatus.of(live, client.catalog().head(live));
    JobStatus ofShadow = JobStatus.of(shadow, client.catalog().head(shadow));
    long committed = Math.min(ofLive.committedBatch(), ofShadow.committedBatch());
    long through = Math.min(committed, requireNonNullElse(request.throughBatch(), committed));
    long firstUsual =
        Math.max(
            Shadowing.of(shadow.spec()).joinsAt(),
            Math.max(ofLive.firstKeptBatch(), ofShadow.firstKeptBatch()));
    long from =
        requireNonNullElse(
            request.fromBatch(),
            Math.max(firstUsual, through + 1 - Comparison.Request.USUAL_BATCHES));
    if (from > through) {
      throw new IllegalArgumentException(
          "there is nothing to compare from batch %d through %d; shadow %s has committed batch %d, and job %s batch %d"
              .formatted(
                  from,
                  requireNonNullElse(request.throughBatch(), through),
                  ofShadow.name(),
                  ofShadow.committedBatch(),
                  ofLive.name(),
                  ofLive.committedBatch()));
    }
    Reading reading = Reading.from(from).through(through);
    try (JobReader own = open(live, reading);
        JobReader its = open(shadow, reading)) {
      List<String> names =
          request.output() == null
              ? only(ofLive, ofShadow.outputs()::contains)
              : List.of(request.output());
      names.forEach(name -> outputs.add(new OutputComparer(own.output(name), its.output(name))));
      for (Batch batch = own.next(); batch != null && its.next() != null; batch = own.next()) {
        compare(batch.number(), own, its);
      }
    }
    return new Comparison(
        ofLive.name(),
        ofShadow.name(),
        from,
        through,
        outputs.stream().map(OutputComparer::counts).toList(),
        only(ofLive, name -> !ofShadow.outputs().contains(name)),
        only(ofShadow, name -> !ofLive.outputs().contains(name)),
        differences);
  }

  private JobReader open(JobRecord job, Reading reading) {
    return room.equals(Room.UNBOUNDED)
        ? client.read(job, reading)
        : client.read(job, reading, room);
  }

  private static List<String> only(JobStatus job, Predicate<String> outputs) {
    return job.outputs().stream().filter(outputs).toList();
  }

  private void compare(long batch, JobReader own, JobReader its) {
    try (Room.Part ofBatch = room.part()) {
      boolean hasRows = take(own, output -> output.live, ofBatch);
      hasRows |= take(its, output -> output.shadow, ofBatch);
      if (hasRows) {
        outputs.forEach(output -> output.endBatch(batch, this::maybeList));
      }
    }
  }

  private boolean take(
      JobReader reader, Function<OutputComparer, OutputComparer.Side> side, Room ofBatch) {
    boolean any = false;
    for (byte[] blocks = reader.nextRows(); blocks != null; blocks = reader.nextRows()) {
      any = true;
      for (OutputComparer output : outputs) {
        side.apply(output).add(blocks, ofBatch);
      }
    }
    return any;
  }

  private void maybeList(Supplier<Comparison.Difference> found) {
    if (differences.size() < request.shown()) {
      Comparison.Difference difference = found.get();
      Stream.of(difference.live(), difference.shadow())
          .filter(Objects::nonNull)
          .forEach(row -> room.reserve(OutputComparer.weightOf(row.values())));
      differences.add(difference);
    }
  }
}
