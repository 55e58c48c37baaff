package takt.runtime.input;

import static java.util.Objects.requireNonNull;
import static takt.runtime.input.CombinedSource.inMember;
import static takt.runtime.input.CombinedSource.renumbered;

import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import takt.api.connector.Cut;
import takt.api.connector.Position;
import takt.api.connector.ReaderContext;
import takt.api.connector.RecordSink;
import takt.api.connector.SourceReader;

/** Reads some partitions of a {@link CombinedSource}, through a reader of each of their sources. */
final class CombinedReader implements SourceReader {
  private final List<CombinedSource.Member> members;
  private final Map<Integer, SourceReader> readers = new TreeMap<>();

  /** A job may outlive a bounded source for good, and its files should not be opened each batch. */
  private final Set<Integer> ended = new HashSet<>();

  private CombinedReader(List<CombinedSource.Member> members) {
    this.members = members;
  }

  static SourceReader open(
      List<CombinedSource.Member> members,
      List<Position> from,
      ReaderContext context,
      PartitionSet read)
      throws IOException {
    CombinedReader all = new CombinedReader(members);
    try {
      for (var its : CombinedSource.byMember(from).entrySet()) {
        ReaderContext own = withPartitions(context, read.count(its.getKey()));
        all.readers.put(its.getKey(), members.get(its.getKey()).source().open(its.getValue(), own));
      }
    } catch (IOException | RuntimeException | Error e) {
      all.close();
      throw e;
    }
    return all;
  }

  static ReaderContext withPartitions(ReaderContext context, int partitions) {
    return new ReaderContext(
        context.originMs(),
        context.clockMs(),
        context.wake(),
        partitions,
        context.submittedAtMs(),
        context.follows());
  }

  /** Asks all, since being asked is what sets a reader to work on a batch. */
  @Override
  public boolean ready(long batch) {
    boolean ready = true;
    for (SourceReader reader : readers.values()) {
      ready &= reader.ready(batch);
    }
    return ready;
  }

  @Override
  public String waitingFor() {
    for (var its : readers.entrySet()) {
      String reason = its.getValue().waitingFor();
      if (!reason.isEmpty()) {
        return reason + " (" + members.get(its.getKey()).title() + ")";
      }
    }
    return "";
  }

  @Override
  public boolean isPatient() {
    return readers.values().stream().anyMatch(SourceReader::isPatient)
        && readers.values().stream().allMatch(its -> its.isPatient() || its.waitingFor().isEmpty());
  }

  @Override
  public boolean isAlwaysReady() {
    return readers.values().stream().allMatch(SourceReader::isAlwaysReady);
  }

  @Override
  public Cut read(long batch, Position from, RecordSink into) throws IOException {
    if (ended.contains(from.partition())) {
      return new Cut(from, Cut.ENDED, 0);
    }
    Cut cut = readerOf(from).read(batch, inMember(from), into);
    if (cut.nextBatch() == Cut.ENDED) {
      ended.add(from.partition());
    }
    return new Cut(
        renumbered(cut.end(), from.partition()), cut.nextBatch(), cut.late(), cut.confirmed());
  }

  @Override
  public void reread(Position from, Position to, RecordSink into) throws IOException {
    readerOf(from).reread(inMember(from), inMember(to), into);
  }

  @Override
  public void close() throws IOException {
    EachPart.run(readers.values(), SourceReader::close);
  }

  private SourceReader readerOf(Position at) {
    return requireNonNull(readers.get(at.partition() / PartitionSet.STRIDE));
  }
}
