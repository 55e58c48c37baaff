package takt.engine.coordinator.job;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import takt.api.connector.TendedSinks.Amendment;
import takt.engine.job.ChangeToken;
import takt.engine.job.Endpoint;
import takt.engine.job.JobLoader;
import takt.engine.job.JobRecord;
import takt.engine.job.JobSpec;
import takt.engine.log.Head;

/** Changes a pinned sink from the first batch that no attempt has committed. */
public record SinkChange(Endpoint.Member sink, Amendment amendment, CompletableFuture<Long> done)
    implements ParameterChanges.Request {
  @Override
  public ChangeToken token() {
    return ChangeToken.NONE;
  }

  @Override
  public long firstBatch(JobRecord job, long committed) {
    return committed + 1;
  }

  @Override
  public JobRecord appliedTo(JobRecord job, Head head) {
    JobSpec spec = job.spec();
    List<Endpoint.Member> parts = new ArrayList<>(spec.sink().parts());
    if (!parts.contains(sink) || job.upgrade() != null || head.ended()) {
      throw new IllegalArgumentException("the job has changed meanwhile");
    }
    String pinned = amendment.dating().pinnedFrom(head.shownCommitted(job.mode()) + 1);
    parts.set(
        parts.indexOf(sink), new Endpoint.Member(sink.name(), sink.scheme(), sink.label(), pinned));
    JobRecord next =
        job.withSpec(spec.with(new JobLoader.Pinned(spec.source(), Endpoint.of(parts))));
    if (!next.fitsAsARemedy()) {
      throw new IllegalArgumentException("the job's record is full");
    }
    return amendment.movesRows() ? next.withOtherSinkRules() : next;
  }
}
