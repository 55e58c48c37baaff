package takt.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.platform.commons.support.ReflectionSupport;
import takt.base.Added;
import takt.base.Message;
import takt.base.MessageCodec;
import takt.base.Protocol;
import takt.base.StoredFormat;

/** Holds the build to the pinned wire of every version of the protocol that it works with. */
class ProtocolTest {
  private static final Path PINS = Path.of("src", "test", "resources", "protocol");

  private static List<Class<?>> messages;
  private static ProtocolPin current;

  record Point(long x) {}

  record LongerPoint(long x, @Added(3) long y) {}

  @Message(tag = 1)
  record First(int id, List<Point> points) {}

  @Message(tag = 1)
  record Renamed(int id, List<Point> points) {}

  @Message(tag = 1)
  record Extended(int id, List<LongerPoint> points, @Added(3) String note) {}

  @Message(tag = 1)
  record Unmarked(int id, List<Point> points, String note) {}

  @Message(tag = 1)
  record Widened(long id, List<Point> points) {}

  @Message(tag = 2)
  record Other() {}

  @BeforeAll
  static void describeThisBuild() throws IllegalAccessException {
    List<Class<?>> product =
        ReflectionSupport.findAllClassesInPackage("takt", ProtocolTest::isProduct, name -> true);
    messages = product.stream().filter(type -> type.isAnnotationPresent(Message.class)).toList();
    List<StoredFormat<?>> formats = new ArrayList<>();
    for (Class<?> type : product) {
      for (Field field : type.getDeclaredFields()) {
        if (field.getType() == StoredFormat.class && Modifier.isStatic(field.getModifiers())) {
          field.setAccessible(true);
          formats.add((StoredFormat<?>) field.get(null));
        }
      }
    }
    current = ProtocolPin.of(messages, formats);
  }

  private static boolean isProduct(Class<?> type) {
    return !type.getProtectionDomain()
        .getCodeSource()
        .getLocation()
        .getPath()
        .matches(".*(test-classes/|-tests\\.jar)");
  }

  @Test
  void everyMessageHasAWireFormAndATagOfItsOwn() {
    assertThat(messages).hasSizeGreaterThan(50);
    assertThat(messages.stream().collect(Collectors.groupingBy(ProtocolPin::tag)).values())
        .allSatisfy(same -> assertThat(same).as("give all but one an unused tag").hasSize(1));
    messages.forEach(MessageCodec::prepare);
  }

  @Test
  void theWireIsAsItWasPinned() throws IOException {
    Path file = file(Protocol.VERSION);
    if (!Files.exists(file)) {
      Files.createDirectories(PINS);
      Files.write(file, current.lines());
      throw new AssertionError(
          "there was no clients/cli/" + file + "; it is written now, so commit it");
    }
    List<String> pinned = Files.readAllLines(file);

    assertThat(current.lines().equals(pinned))
        .withFailMessage(
            """
            The wire differs from clients/cli/%s.
            Was: %s
            Is: %s
            If a release has protocol version %d, raise Protocol.VERSION. If none has, delete that file.
            Then run this test again, and commit the file that it writes. See docs/protocol.md.""",
            file,
            pinned.stream().filter(line -> !current.lines().contains(line)).toList(),
            current.lines().stream().filter(line -> !pinned.contains(line)).toList(),
            Protocol.VERSION)
        .isTrue();
  }

  @Test
  void nodesOfEverySupportedVersionUnderstandThisBuild() throws IOException {
    for (int version = Protocol.OLDEST; version < Protocol.VERSION; version++) {
      assertThat(current.conflictsWith(new ProtocolPin(Files.readAllLines(file(version))), version))
          .as("what would break nodes of protocol version %d; see docs/protocol.md", version)
          .isEmpty();
    }
  }

  @Test
  void renamesAndMarkedAdditionsAreCompatible() {
    assertThat(pin(Renamed.class)).isEqualTo(pin(First.class));
    assertThat(pin(Extended.class, Other.class).conflictsWith(pin(First.class), 2)).isEmpty();
  }

  @Test
  void otherChangesAreNamedWithTheirRemedy() {
    for (Class<?> changed : List.of(Unmarked.class, Widened.class)) {
      assertThat(pin(changed).conflictsWith(pin(First.class), 2))
          .singleElement()
          .asString()
          .contains("mark it @Added(3)");
    }
    assertThat(pin(Extended.class).conflictsWith(pin(First.class), 3)).hasSize(2);
    assertThat(pin(Other.class).conflictsWith(pin(First.class), 2).get(0)).contains("1 is gone");
  }

  @Test
  void aStoredVersionIsReadOneReleaseBeforeItIsWritten() {
    assertThat(stored(1, 2).conflictsWith(stored(1, 1), 2)).isEmpty();
    assertThat(stored(2, 2).conflictsWith(stored(1, 2), 3)).isEmpty();
    assertThat(stored(2, 2).conflictsWith(stored(1, 1), 2))
        .singleElement()
        .asString()
        .contains("newestRead");
  }

  private static ProtocolPin pin(Class<?>... types) {
    return ProtocolPin.of(Arrays.asList(types), List.of());
  }

  private static ProtocolPin stored(int writes, int reads) {
    return ProtocolPin.of(
        List.of(), List.of(new StoredFormat<>("point", writes, reads, Point.class)));
  }

  private static Path file(int version) {
    return PINS.resolve("v" + version + ".txt");
  }
}
