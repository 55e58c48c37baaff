package takt.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.platform.commons.support.ReflectionSupport;
import takt.base.DamagedException;
import takt.base.Message;
import takt.base.MessageCodec;
import takt.base.StoredFormat;
import takt.base.Wire;
import takt.engine.protocol.Control;
import takt.testsupport.Fuzzer;

/** Mangles the engine's stored records and messages. */
@Timeout(120)
class FuzzTest {
  private static final int ROUNDS = Fuzzer.ROUNDS;
  private static final int SAMPLES = 10;

  private final Fuzzer fuzzer =
      new Fuzzer(Fuzzer.NUMBERS, Fuzzer.TRACE_BYTES, DamagedException.class);
  private final SplittableRandom random = fuzzer.random;

  static List<StoredFormat<?>> formats() {
    return SampleRecords.FORMATS;
  }

  /** Every stored record, every message of the engine and the store, and the commands. */
  static Stream<Class<?>> records() {
    List<Class<?>> messages =
        ReflectionSupport.findAllClassesInPackage(
            "takt",
            type -> type.isAnnotationPresent(Message.class),
            name -> !name.contains("Test"));
    return Stream.<Stream<? extends Class<?>>>of(
            SampleRecords.FORMATS.stream().map(StoredFormat::type),
            messages.stream().sorted(Comparator.comparing(Class::getName)),
            Stream.of(Control.class.getClasses()).filter(Class::isRecord))
        .<Class<?>>flatMap(types -> types)
        .distinct();
  }

  @ParameterizedTest
  @MethodSource("formats")
  <M extends Record> void anyDamageToAStoredRecordIsNoticed(StoredFormat<M> format) {
    byte[] whole = format.encode(SampleRecords.of(format.type(), random));
    for (int round = 0; round < ROUNDS; round++) {
      byte[] bytes = fuzzer.mangle(whole);
      assertThat(fuzzer.decodes(bytes, format::decode))
          .as(() -> HexFormat.of().formatHex(bytes))
          .isEqualTo(Arrays.equals(bytes, whole));
    }
  }

  /** What lies behind a checksum, or in a message, which has none. */
  @ParameterizedTest
  @MethodSource("records")
  <M extends Record> void mangledFieldsGiveAValueOrDamageInBoundedMemory(Class<M> type) {
    boolean isMessage = type.isAnnotationPresent(Message.class);
    Function<M, byte[]> encode = isMessage ? MessageCodec::encode : Wire::encode;
    BiFunction<Class<M>, byte[], M> decode = isMessage ? MessageCodec::decode : Wire::decode;
    int refused = 0;
    for (int sample = 0; sample < SAMPLES; sample++) {
      byte[] whole = encode.apply(SampleRecords.of(type, random));
      assertThat(encode.apply(decode.apply(type, whole))).isEqualTo(whole);
      refused +=
          fuzzer.refusals(
              whole, ROUNDS / SAMPLES, bytes -> assertThat(decode.apply(type, bytes)).isNotNull());
    }
    assertThat(refused).isPositive();
  }

  @Test
  void aPackedRecordThatSwellsIsRefused() {
    byte[] packed = MessageCodec.pack(new Control.RosterIs(1, 1, new byte[20 << 20]));
    assertThatThrownBy(() -> MessageCodec.unpack(Control.RosterIs.class, packed))
        .isInstanceOf(DamagedException.class);
  }
}
