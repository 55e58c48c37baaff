package takt.server.job;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import takt.engine.job.Endpoint;
import takt.engine.job.Submission;
import takt.kafka.KafkaAddress;
import takt.kafka.source.KafkaSourceProvider;

/** Asks Kafka sources about their topics of cuts. It needs none of a job's code. */
final class StoredCuts {
  private static final KafkaSourceProvider KAFKA = new KafkaSourceProvider();

  private StoredCuts() {}

  static boolean lackPin(Endpoint source) {
    return source.partsOf(KafkaAddress.SCHEME).stream()
        .anyMatch(part -> KAFKA.lacksPinOfCuts(part.pinned()));
  }

  static Endpoint pin(Endpoint source) throws IOException {
    List<Endpoint.Member> parts = new ArrayList<>();
    for (Endpoint.Member part : source.parts()) {
      String pinned =
          part.scheme().equals(KafkaAddress.SCHEME) ? KAFKA.pinCuts(part.pinned()) : part.pinned();
      parts.add(new Endpoint.Member(part.name(), part.scheme(), part.label(), pinned));
    }
    return Endpoint.of(parts);
  }

  static void recall(Submission submission, List<Endpoint> others) throws IOException {
    List<String> pinned =
        others.stream()
            .flatMap(source -> source.partsOf(KafkaAddress.SCHEME).stream())
            .map(Endpoint.Member::pinned)
            .toList();
    List<String> addresses = new ArrayList<>(submission.sources().values());
    addresses.add(submission.source());
    for (String address : addresses) {
      if (!pinned.isEmpty() && address.startsWith(KafkaAddress.SCHEME + ":")) {
        KAFKA.recallCuts(address, pinned);
      }
    }
  }
}
