package takt.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import takt.api.ListSpec;
import takt.api.ListState;
import takt.api.MapSpec;
import takt.api.MapState;
import takt.api.RejectedException;
import takt.api.StateSpec;
import takt.runtime.disk.MemoryDisk;
import takt.runtime.disk.StateRoom;

/**
 * Records that touch ten times a lane's room leave most on disk, and give what they do in memory.
 */
class LargeKeysTest {
  private static final int STATE_BYTES = 40 << 20;
  private static final int LIFE_BATCHES = 100;
  private static final Duration LIFE = Duration.ofMillis(100L * LIFE_BATCHES);
  private static final ListSpec<long[]> LIST =
      ListSpec.of("list", long[].class).expiringAfter(LIFE);
  private static final MapSpec<Integer, long[]> MAP =
      MapSpec.of("map", Integer.class, long[].class).expiringAfter(LIFE);

  private final MemoryDisk disk = new MemoryDisk();
  private final StateRoom room = StateRoom.of(STATE_BYTES / 10, disk);
  private final List<Long> onDisk = new ArrayList<>();
  private final Program program =
      Programs.compile(
          Lines.job(
              lines ->
                  lines
                      .keyBy(line -> Long.parseLong(line.text().split(" ", -1)[0]))
                      .with(LIST, MAP)
                      .map(
                          StateSpec.of("value", long[].class),
                          Long.class,
                          (line, value, context) -> {
                            String[] words = line.text().split(" ", -1);
                            long result = value.orElse(new long[1])[0];
                            if (words[1].equals("set")) {
                              value.set(noise(result + 1, 25_000));
                            } else if (words[1].equals("zero")) {
                              value.set(new long[25_000]);
                            }
                            result += play(words[1], value.list(LIST), value.map(MAP));
                            onDisk.add(room.diskBytes());
                            this.inMemory = room.memoryBytes();
                            if (words.length > 2) {
                              throw new RejectedException("on purpose");
                            }
                            return result;
                          })),
          Map.of());
  private final Lane roomy = lane(StateRoom.unlimited());
  private final Lane tight = lane(room);
  private int elementWords;
  private long batch;
  private long inMemory;

  @AfterEach
  void close() {
    roomy.close();
    tight.close();
    assertThat(disk.sizeBytes() + room.diskBytes()).isZero();
  }

  @Test
  void largeValuesOfOneBlockOfRecords() throws IOException {
    String[] lines =
        IntStream.range(0, STATE_BYTES / 200_000)
            .mapToObj(key -> key + " set")
            .toArray(String[]::new);
    runWithMostOnDisk(lines);
    runWithMostOnDisk(lines);
    assertThat(onDisk).allMatch(bytes -> bytes > STATE_BYTES / 2);
  }

  @Test
  void largeValuesThatAreSmallOnDisk() throws IOException {
    String[] lines =
        IntStream.range(0, STATE_BYTES / 200_000)
            .mapToObj(key -> key + " zero")
            .toArray(String[]::new);
    run(lines);
    long storedBytes = room.diskBytes();
    run(lines);
    assertThat(onDisk).allMatch(bytes -> bytes > storedBytes / 2);
  }

  /** Elements of 100 words are too large for a page. */
  @ParameterizedTest
  @ValueSource(strings = {"add 20", "add 100", "put 100"})
  void aLongCollectionIsReadEmptiedAndExpired(String filling) throws IOException {
    String fill = "1 " + filling.substring(0, 3);
    elementWords = Integer.parseInt(filling.substring(4));
    runWithMostOnDisk(fill);
    runWithMostOnDisk("1 read");
    runWithMostOnDisk("1 clear rejected", "1 read");
    runWithMostOnDisk("1 clear");

    batch--;
    List.of(roomy, tight).forEach(lane -> lane.undoAfter(batch - 1));
    runWithMostOnDisk("1 read");
    run("1 clear", "1 read", fill);

    long writtenBytes = disk.writtenBytes;
    batch += LIFE_BATCHES;
    run();
    assertThat(disk.writtenBytes - writtenBytes)
        .as("the expiry's undo")
        .isGreaterThan(STATE_BYTES / 2);
    run("1 read");
  }

  @Test
  void oneRecordMovesALongListIntoAMap() throws IOException {
    elementWords = 100;
    run("1 add");
    runWithMostOnDisk("1 move");
    assertThat(inMemory).isLessThan(STATE_BYTES / 2);
    run("1 read");
  }

  private long play(String verb, ListState<long[]> list, MapState<Integer, long[]> map) {
    int count = elementWords == 0 ? 0 : STATE_BYTES / Long.BYTES / elementWords;
    long sum = (long) list.size() + map.size();
    switch (verb) {
      case "add" -> IntStream.range(0, count).forEach(i -> list.add(noise(i, elementWords)));
      case "put" -> IntStream.range(0, count).forEach(i -> map.put(i, noise(i, elementWords)));
      case "move" -> IntStream.range(0, count).forEach(i -> map.put(i, list.removeFirst()));
      case "clear" -> {
        list.clear();
        map.clear();
      }
      default -> {
        for (Iterable<long[]> elements : List.of(list, map.toMap().values())) {
          for (long[] element : elements) {
            sum = 31 * sum + element[element.length - 1];
          }
        }
      }
    }
    return sum;
  }

  private static long[] noise(long seed, int words) {
    return new SplittableRandom(seed).longs(words).toArray();
  }

  private Lane lane(StateRoom its) {
    BitSet all = new BitSet();
    all.set(0, 4);
    Lane lane = program.newLane(4, new Lines(1), ByteBufAllocator.DEFAULT);
    lane.keepIn(its);
    lane.assign(all, new Routing(new int[4], 1), false);
    return lane;
  }

  private void runWithMostOnDisk(String... lines) throws IOException {
    run(lines);
    assertThat(onDisk.get(onDisk.size() - 1))
        .as("on disk as '%s' ends", lines[0])
        .isGreaterThan(STATE_BYTES / 2);
  }

  private void run(String... lines) throws IOException {
    long expected = runOn(roomy, lines);
    onDisk.clear();
    assertThat(runOn(tight, lines)).as("the digest of work and rows").isEqualTo(expected);
    batch++;
  }

  private long runOn(Lane lane, String... lines) throws IOException {
    Step step = new Step(batch, 100, program.firstCarry(), Map.of());
    lane.committed(batch - 1);
    return Lines.runOn(lane, step, List.of(lines));
  }
}
