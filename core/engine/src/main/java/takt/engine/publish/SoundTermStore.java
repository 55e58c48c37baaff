package takt.engine.publish;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import takt.api.connector.AuditedLogs;
import takt.api.connector.AuditedLogs.Term;
import takt.base.Metastore.Found;
import takt.engine.job.SinkRoute;
import takt.engine.meta.MetastoreCalls;
import takt.engine.meta.MetastorePaths;
import takt.engine.meta.Scope;
import takt.engine.policy.Intervals;
import takt.engine.policy.PublishTuning;

/** Tells open logs their stored {@link SoundTerms}, and stores new ones. Used on the loop. */
final class SoundTermStore {
  private final Scope scope;
  private final MetastoreCalls meta;
  private final long job;
  private final String path;
  private final AuditedLogs logs;
  private final Supplier<List<LogAppender.End>> own;
  private Map<Integer, Term> stored = Map.of();

  SoundTermStore(
      Scope scope,
      long job,
      SinkRoute route,
      AuditedLogs logs,
      Supplier<List<LogAppender.End>> own) {
    this.scope = scope;
    this.job = job;
    this.logs = logs;
    this.own = own;
    meta = new MetastoreCalls(scope);
    path = route.soundPath(job);
  }

  /** Drops the terms of logs that are about to get other numbers. */
  static void forgetFrom(Scope scope, long job, SinkRoute route, int log, Runnable done) {
    MetastoreCalls meta = new MetastoreCalls(scope);
    String path = route.soundPath(job);
    Runnable again = () -> forgetFrom(scope, job, route, log, done);
    meta.latest(
        path,
        found -> {
          var kept = decode(found).logs().stream().filter(its -> its.log() < log).toList();
          var put = MetastoreCalls.put(path, found, SoundTerms.FORMAT.encode(new SoundTerms(kept)));
          meta.write(
              () -> List.of(MetastorePaths.stillExists(job), put),
              applied ->
                  scope.after(applied ? 0 : Intervals.QUICK_LOOK_MS, applied ? done : again));
        });
  }

  /** Goes on for as long as the scope is open. */
  void begin() {
    meta.recent(
        path,
        found -> {
          stored = decode(found).byLog();
          stored.forEach(logs::recall);
          storeLater();
        });
  }

  private void storeLater() {
    scope.after(PublishTuning.STORE_TERMS_MS, this::storeNews);
  }

  private void storeNews() {
    Map<Integer, Term> news = new TreeMap<>();
    for (LogAppender.End end : own.get()) {
      Term term = logs.soundTerm(end.log());
      if (term != null && end.tip().offset() > 0 && !term.equals(stored.get(end.log()))) {
        news.put(end.log(), term);
      }
    }
    if (news.isEmpty()) {
      storeLater();
      return;
    }
    meta.recent(
        path,
        found -> {
          SoundTerms next = decode(found).with(news);
          var put = MetastoreCalls.put(path, found, SoundTerms.FORMAT.encode(next));
          meta.write(
              () -> List.of(MetastorePaths.stillExists(job), put),
              applied -> {
                stored = applied ? next.byLog() : stored;
                storeLater();
              });
        });
  }

  private static SoundTerms decode(@Nullable Found found) {
    return found == null ? SoundTerms.NONE : SoundTerms.FORMAT.decode(found.data());
  }
}
