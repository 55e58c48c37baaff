package takt.engine.publish;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import takt.api.connector.AuditedLogs.Term;
import takt.base.StoredFormat;

/**
 * The last {@link Term} in which each of a sink's logs was read to its end. It spares the next
 * publisher a wait for that, and nothing else depends on it.
 */
public record SoundTerms(List<OfLog> logs) {
  public static final StoredFormat<SoundTerms> FORMAT =
      new StoredFormat<>("sound terms", 1, SoundTerms.class);

  static final SoundTerms NONE = new SoundTerms(List.of());

  public record OfLog(int log, long identity, int term) {}

  Map<Integer, Term> byLog() {
    Map<Integer, Term> terms = new TreeMap<>();
    logs.forEach(each -> terms.put(each.log(), new Term(each.identity(), each.term())));
    return terms;
  }

  SoundTerms with(Map<Integer, Term> news) {
    Map<Integer, Term> all = byLog();
    all.putAll(news);
    return new SoundTerms(
        all.entrySet().stream()
            .map(its -> new OfLog(its.getKey(), its.getValue().identity(), its.getValue().number()))
            .toList());
  }
}
