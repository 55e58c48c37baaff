package takt.kafka.source.schemas;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import takt.api.connector.Cut;
import takt.api.connector.Decoder;
import takt.api.connector.Position;
import takt.api.connector.RecordSink;
import takt.connectors.format.Format;
import takt.kafka.source.fetch.DueRecords;
import takt.kafka.source.fetch.TopicRecord;

class EarlyDecodingTest implements RecordSink, RecordSink.Intake {
  private static final long ROOM_BYTES = 1 << 20;
  private static final long BAD = 1_500;

  public record Numbered(long number) {}

  private final List<Runnable> tasks = new ArrayList<>();
  private final AtomicLong roomBytes = new AtomicLong(ROOM_BYTES);
  private final EarlyDecoding early = new EarlyDecoding(roomBytes);
  private final List<Long> handed = new ArrayList<>();
  private final List<Long> leftToLane = new ArrayList<>();
  private Decoder<Numbered> decoder = newDecoder();

  @BeforeEach
  void readAnEmptyBatch() {
    read(0, 0);
  }

  @Test
  void eachRecordComesWithItsOwnValueWhereverBatchesEnd() {
    fetch(0, 700);
    fetch(700, 703);
    fetch(703, 1_400);
    tasks.forEach(Runnable::run);
    read(0, 100);
    read(100, 701);
    // The records between are fetched again, as after they were shed.
    read(900, 1_400);
    assertThat(leftToLane).containsExactly(700L);
    assertThat(roomBytes).hasValue(ROOM_BYTES);
  }

  @Test
  void theLaneDoesNotWaitForAHelper() {
    fetch(0, 512);
    fetch(512, 1_000);
    tasks.get(1).run();
    read(0, 1_000);
    assertThat(leftToLane).isEqualTo(offsets(0, 512));
  }

  @Test
  void onlyTheLaneJudgesABadRecord() {
    fetch(1_400, 1_600);
    tasks.forEach(Runnable::run);
    read(1_400, 1_600);
    assertThat(leftToLane).isEqualTo(offsets(BAD, 1_600));
  }

  @Test
  void newCodeGetsNoValueOfTheOld() {
    fetch(0, 200);
    tasks.forEach(Runnable::run);
    read(0, 100);
    decoder = newDecoder();
    read(100, 200);
    fetch(200, 300);
    tasks.forEach(Runnable::run);
    read(200, 300);
    assertThat(leftToLane).isEqualTo(offsets(100, 200));
  }

  @Test
  void aBacklogIsDecodedOnlyAsFarAsThereIsRoom() {
    fetch(2_000, 50_000);
    tasks.forEach(Runnable::run);
    read(2_000, 50_000);
    assertThat(leftToLane).hasSizeBetween(40_000, 42_000);
  }

  private Decoder<Numbered> newDecoder() {
    return new SharedDecoder<>(
        Numbered.class, () -> Format.JSON.decoder(Numbered.class, Set.of()), tasks::add);
  }

  private void fetch(long from, long to) {
    early.add(records(from, to));
  }

  private void read(long from, long to) {
    handed.clear();
    Cut cut = new Cut(new Position(0, to, 0), 0, 0);
    early.handOn(new DueRecords.Taken(List.of(records(from, to)), cut), this);
    early.dropBefore(to);
    assertThat(handed).isEqualTo(offsets(from, to));
  }

  private static List<TopicRecord> records(long from, long to) {
    List<TopicRecord> records = new ArrayList<>();
    for (long offset : offsets(from, to)) {
      byte[] text = (offset == BAD ? "{" : "{\"number\":" + offset + "}").getBytes(UTF_8);
      records.add(new TopicRecord(offset, 0, text, 0, text.length));
    }
    return records;
  }

  private static List<Long> offsets(long from, long to) {
    return LongStream.range(from, to).boxed().toList();
  }

  @Override
  public Intake intake() {
    return this;
  }

  @Override
  public long digest(long offset, byte[] bytes, int start, int length) {
    return 31 * offset + length;
  }

  @Override
  public Decoder<?> decoder() {
    return decoder;
  }

  @Override
  public void accept(long offset, byte[] bytes, int start, int length) {
    handed.add(offset);
    leftToLane.add(offset);
  }

  @Override
  public void acceptDecoded(
      long offset, Object value, long digest, byte[] bytes, int start, int length) {
    handed.add(offset);
    assertThat(digest).isEqualTo(digest(offset, bytes, start, length));
    assertThat(value).isEqualTo(new Numbered(offset));
  }
}
