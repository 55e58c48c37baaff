package takt.runtime.input;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import takt.api.connector.Decoder;
import takt.api.connector.InputLostException;
import takt.api.connector.Position;
import takt.api.connector.ReaderContext;
import takt.api.connector.Source;
import takt.api.connector.SourceReader;

/**
 * Several sources as one, with their partitions numbered as {@link PartitionSet} says. They share
 * the job's batches, so each reader gets the job's origin. The static methods take any source, and
 * treat a plain one as its own only member.
 */
public final class CombinedSource implements Source {
  /**
   * One of the sources.
   *
   * @param name for messages; empty if it has none
   */
  public record Member(String name, Source source) {
    String title() {
      return name.isEmpty() ? "the source without a name" : "source '" + name + "'";
    }
  }

  private interface Report {
    void to(Source member, List<Position> positions) throws IOException;
  }

  private final List<Member> members;

  private CombinedSource(List<Member> members) {
    this.members = List.copyOf(members);
  }

  /**
   * A single member is returned as it is.
   *
   * @throws IllegalArgumentException if the members cannot share batches
   */
  public static Source of(List<Member> members) {
    if (members.size() == 1) {
      return members.get(0).source();
    }
    for (Member member : members) {
      if (!member.source().paced() && !member.source().bounded()) {
        throw new IllegalArgumentException(
            member.title()
                + " has neither a clock nor an end, so the other sources would wait whenever it"
                + " has nothing new; make it paced, or read it in a job of its own");
      }
    }
    return new CombinedSource(members);
  }

  /** The source whose pace and backlog apply to a partition. Does not block. */
  public static Source memberOf(Source source, int partition) {
    return source instanceof CombinedSource all ? all.member(partition) : source;
  }

  /** The partitions that a source has now. */
  public static PartitionSet partitionsOf(Source source) throws IOException {
    if (!(source instanceof CombinedSource all)) {
      return PartitionSet.of(source.partitions());
    }
    List<Integer> counts = new ArrayList<>();
    for (Member member : all.members) {
      int count = member.source().partitions();
      if (count > PartitionSet.STRIDE) {
        throw new InputLostException(
            "%s has %d partitions, and each of a job's several sources may have %d"
                .formatted(member.title(), count, PartitionSet.STRIDE));
      }
      counts.add(count);
    }
    return new PartitionSet(List.copyOf(counts));
  }

  /** Opens a reader whose cuts are committed by a job that reads these partitions. */
  public static SourceReader openForJob(
      Source source, List<Position> from, ReaderContext context, PartitionSet read)
      throws IOException {
    return source instanceof CombinedSource all
        ? CombinedReader.open(all.members, from, context, read)
        : source.open(from, CombinedReader.withPartitions(context, read.count(0)));
  }

  @Override
  public SourceReader open(List<Position> from, ReaderContext context) throws IOException {
    return CombinedReader.open(members, from, context, PartitionSet.of(0));
  }

  /** How many there are in all. Their numbers have gaps: see {@link #partitionsOf}. */
  @Override
  public int partitions() throws IOException {
    return partitionsOf(this).size();
  }

  /** The earliest, so that the history of every source is cut by its own times. */
  @Override
  public OptionalLong origin(long nowMs) throws IOException {
    long earliestMs = Long.MAX_VALUE;
    for (Member member : members) {
      OptionalLong origin = member.source().origin(nowMs);
      if (origin.isEmpty()) {
        return origin;
      }
      if (member.source().paced() || !paced()) {
        earliestMs = Math.min(earliestMs, origin.getAsLong());
      }
    }
    return OptionalLong.of(earliestMs);
  }

  @Override
  public boolean paced() {
    return members.stream().anyMatch(member -> member.source().paced());
  }

  @Override
  public boolean cutsRepeatably() {
    return members.stream().allMatch(member -> member.source().cutsRepeatably());
  }

  @Override
  public boolean bounded() {
    return members.stream().allMatch(member -> member.source().bounded());
  }

  @Override
  public OptionalLong expectedRate() {
    return members.stream()
        .flatMapToLong(member -> member.source().expectedRate().stream())
        .reduce(Long::sum);
  }

  @Override
  public Optional<Source> forDryRun() throws IOException {
    List<Member> dry = new ArrayList<>();
    for (Member member : members) {
      member.source().forDryRun().ifPresent(its -> dry.add(new Member(member.name(), its)));
    }
    return dry.size() == members.size() ? Optional.of(new CombinedSource(dry)) : Optional.empty();
  }

  @Override
  public OptionalLong estimatedRecords() {
    List<OptionalLong> each =
        members.stream().map(member -> member.source().estimatedRecords()).toList();
    return each.stream().allMatch(OptionalLong::isPresent)
        ? OptionalLong.of(each.stream().mapToLong(OptionalLong::getAsLong).sum())
        : OptionalLong.empty();
  }

  /**
   * The first member's names are as if it were alone, so an export's restored job may add sources.
   */
  @Override
  public Map<String, String> identity() {
    Map<String, String> all = new TreeMap<>(members.get(0).source().identity());
    for (int index = 1; index < members.size(); index++) {
      int place = index;
      String ordinal = "source " + (index + 1);
      all.put(ordinal, "'" + members.get(index).name() + "'");
      members
          .get(index)
          .source()
          .identity()
          .forEach((what, value) -> all.put(nameInIdentity(place, what), value));
    }
    return all;
  }

  /** What the job's identity calls a name in that of a member. */
  public static String nameInIdentity(int member, String name) {
    return member == 0 ? name : "source " + (member + 1) + "'s " + name;
  }

  @Override
  public Position start(int partition) {
    return renumbered(member(partition).start(partition % PartitionSet.STRIDE), partition);
  }

  @Override
  public boolean hasJoined(Position end) {
    return member(end.partition()).hasJoined(inMember(end));
  }

  @Override
  public <T> Decoder<T> decoder(int partition, Class<T> type) throws IOException {
    return member(partition).decoder(partition % PartitionSet.STRIDE, type);
  }

  @Override
  public void checkStart(List<Position> resumed) throws IOException {
    var byMember = byMember(resumed);
    for (int index = 0; index < members.size(); index++) {
      members.get(index).source().checkStart(byMember.getOrDefault(index, List.of()));
    }
  }

  @Override
  public void checkOrigin(long originMs) throws IOException {
    for (var member : members) {
      member.source().checkOrigin(originMs);
    }
  }

  @Override
  public List<String> notices() throws IOException {
    List<String> notices = new ArrayList<>();
    for (var member : members) {
      notices.addAll(member.source().notices());
    }
    return notices.stream().distinct().toList();
  }

  @Override
  public void committed(List<Position> positions) throws IOException {
    report(positions, Source::committed);
  }

  @Override
  public void released(List<Position> positions) throws IOException {
    report(positions, Source::released);
  }

  @Override
  public void close() throws IOException {
    EachPart.run(members, member -> member.source().close());
  }

  private void report(List<Position> positions, Report report) throws IOException {
    EachPart.run(
        byMember(positions).entrySet(),
        its -> report.to(members.get(its.getKey()).source(), its.getValue()));
  }

  private Source member(int partition) {
    return members.get(partition / PartitionSet.STRIDE).source();
  }

  /** Each member's positions, as it numbers them. */
  public static Map<Integer, List<Position>> byMember(List<Position> positions) {
    Map<Integer, List<Position>> all = new TreeMap<>();
    for (Position at : positions) {
      all.computeIfAbsent(at.partition() / PartitionSet.STRIDE, member -> new ArrayList<>())
          .add(inMember(at));
    }
    return all;
  }

  static Position inMember(Position at) {
    return renumbered(at, at.partition() % PartitionSet.STRIDE);
  }

  static Position renumbered(Position at, int partition) {
    return new Position(partition, at.offset(), at.mark());
  }
}
