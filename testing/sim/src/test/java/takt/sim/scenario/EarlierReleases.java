package takt.sim.scenario;

import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.UnaryOperator;
import takt.base.Fence;
import takt.base.Metastore;
import takt.base.StoredFormat;
import takt.engine.job.JobRecord;
import takt.engine.log.Head;
import takt.engine.log.LogSegment;
import takt.engine.log.Manifest;
import takt.engine.meta.MetastorePaths;
import takt.sim.cluster.SimNode;
import takt.sim.scenario.Runs.Run;

/** Restarts a cluster with a job as an earlier release would have left it. */
final class EarlierReleases {
  private EarlierReleases() {}

  /** Release ef2796fd kept no anchors, and at expiry only a stopped job's last checkpoint. */
  static void trimLineageWithOutput(Run run) {
    Head now = run.ledger().head();
    Head old =
        new Head(
            now.writtenBy(),
            now.committed(),
            false,
            now.firstIteration(),
            now.totals(),
            now.checkpoint(),
            now.checkpoint(),
            now.pages().stream().dropWhile(page -> page.lastBatch() < now.firstKept()).toList(),
            now.tail());
    String path = MetastorePaths.head(run.ledger().record().id());
    whileDown(run, () -> rewrite(run, path, bytes -> Head.FORMAT.encode(old)));
  }

  /** Release 0dc1a56 recorded no owners. The whole log must be in the tail. */
  static void forgetOwners(Run run) {
    forgetOwners(run, batch -> true);
  }

  /** Release ef2796fd left out some notes after checkpoints. */
  static void forgetOwners(Run run, LongPredicate ofBatch) {
    changeTail(run, m -> ofBatch.test(m.batch()) ? m.withOwners(new byte[0]) : m);
  }

  /** Neither release recorded a batch's bytes, or the attempt that committed it. */
  static void forgetBytes(Run run) {
    StoredFormat<LogSegment> old = new StoredFormat<>("old", 2, LogSegment.class);
    changeTail(
        run, m -> old.decode(old.encode(new LogSegment(List.of(m), List.of()))).manifests().get(0));
  }

  /** Releases up to 2b5a7ad3 named a second attempt. The workers go on, under a new leader. */
  static void nameTwin(Run run, Fence twin) {
    JobRecord now = run.ledger().record();
    JobRecord old =
        new JobRecord(
            now.spec(),
            now.traits(),
            now.fence(),
            now.state(),
            "",
            null,
            now.originMs(),
            now.partitions(),
            now.parameters(),
            now.earlierCode(),
            twin,
            now.laterSources(),
            now.changes(),
            now.restarts(),
            null,
            null,
            false,
            false,
            null,
            0,
            List.of());
    run.trial().cluster().coordinators().forEach(node -> node.machine().kill());
    rewrite(run, MetastorePaths.job(now.spec().name()), bytes -> JobRecord.FORMAT.encode(old));
    run.trial().cluster().coordinators().forEach(SimNode::start);
  }

  private static void changeTail(Run run, UnaryOperator<Manifest> change) {
    UnaryOperator<byte[]> without =
        bytes -> {
          List<Manifest> all = LogSegment.FORMAT.decode(bytes).manifests();
          return LogSegment.FORMAT.encode(
              new LogSegment(all.stream().map(change).toList(), List.of()));
        };
    whileDown(
        run,
        () -> {
          for (long first : run.ledger().head().tail()) {
            rewrite(run, MetastorePaths.tail(run.ledger().record().id(), first), without);
          }
        });
  }

  private static void whileDown(Run run, Runnable change) {
    run.trial().cluster().nodes().forEach(node -> node.machine().kill());
    change.run();
    run.trial().cluster().coordinators().forEach(SimNode::start);
    run.trial().cluster().workers().forEach(SimNode::start);
  }

  private static void rewrite(Run run, String path, UnaryOperator<byte[]> change) {
    Metastore.Found found = run.sim().metastore().peek(path);
    run.sim()
        .metastore()
        .plant(path, new Metastore.Found(change.apply(found.data()), found.version()));
  }
}
