package takt.server.job;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import takt.api.connector.Position;
import takt.base.ClusterId;
import takt.engine.job.Endpoint;
import takt.engine.job.JobRecord;
import takt.engine.job.JobSpec;
import takt.engine.job.SinkRoute;
import takt.engine.job.SinkTopics;
import takt.kafka.KafkaAddress;
import takt.kafka.sink.SinkHistory;

/** The topics of jobs' Kafka sinks. */
final class KafkaSinkTopics implements SinkTopics {
  @Override
  public boolean areAmong(Endpoint sinks) {
    return !sinks.partsOf(KafkaAddress.SCHEME).isEmpty();
  }

  @Override
  public List<Namesake> namesakes(Endpoint ours, Endpoint theirs) {
    List<Namesake> all = new ArrayList<>();
    for (Endpoint.Member one : ours.partsOf(KafkaAddress.SCHEME)) {
      for (Endpoint.Member other : theirs.partsOf(KafkaAddress.SCHEME)) {
        if (baseOf(one).startsWith(baseOf(other)) || baseOf(other).startsWith(baseOf(one))) {
          SinkHistory first = historyOf(one);
          SinkHistory second = historyOf(other);
          first.topics().stream()
              .filter(second.topics()::contains)
              .map(topic -> new Namesake(topic, one, other, first.isShared(), second.isShared()))
              .forEach(all::add);
        }
      }
    }
    return all;
  }

  @Override
  public boolean isOneTopic(Namesake name, long theirFirstId) throws IOException {
    long id = SinkRoute.idOf(theirFirstId, name.theirs().name());
    return historyOf(name.ours()).hasTheBrokersOf(historyOf(name.theirs()), id);
  }

  @Override
  public void takeTurn(ClusterId here, Newcomer job, List<Neighbour> neighbours)
      throws IOException {
    List<SinkTurn> turns = new ArrayList<>();
    for (Endpoint.Member sink : job.spec().sink().partsOf(KafkaAddress.SCHEME)) {
      turns.add(new SinkTurn(here, job, sink, historyOf(sink), neighbours));
    }
    for (SinkTurn turn : turns) {
      turn.check();
    }
    for (SinkTurn turn : turns) {
      turn.note();
    }
  }

  @Override
  public void requireOwnPlace(ClusterId here, Neighbour resumed, List<Neighbour> neighbours)
      throws IOException {
    JobRecord job = resumed.job();
    List<Position> cuts = requireNonNullElse(resumed.cuts(), List.of());
    var returning = new Newcomer(job.spec(), job.traits(), null, cuts, false);
    for (Endpoint.Member sink : job.spec().sink().partsOf(KafkaAddress.SCHEME)) {
      new SinkTurn(here, returning, sink, historyOf(sink), neighbours)
          .resumeAt(resumed.nextBatch());
    }
  }

  @Override
  public void release(JobSpec job) throws IOException {
    int generation = job.archiving() == null ? 0 : job.archiving().generation();
    for (Endpoint.Member sink : job.sink().partsOf(KafkaAddress.SCHEME)) {
      long id = SinkRoute.idOf(job.firstId(), sink.name());
      historyOf(sink).release(id, Endpoint.partName(job.name(), sink.name()), generation);
    }
  }

  /** All of a sink's topics begin with it. That spares the reading of most jobs' pins. */
  private static String baseOf(Endpoint.Member sink) {
    return sink.label().substring(sink.label().lastIndexOf('/') + 1).replace("kafka:", "");
  }

  static SinkHistory historyOf(Endpoint.Member sink) {
    try {
      return new SinkHistory(sink.pinned());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
