package takt.engine;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.lang.reflect.Array;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import takt.base.StoredFormat;
import takt.engine.job.CodeArchive;
import takt.engine.job.EarlierValues;
import takt.engine.job.Export;
import takt.engine.job.JobRecord;
import takt.engine.job.StoredFile;
import takt.engine.log.Archived;
import takt.engine.log.Checkpoint;
import takt.engine.log.Head;
import takt.engine.log.LogSegment;
import takt.engine.log.Precedents;
import takt.engine.log.Published;
import takt.engine.meta.Coordinators;
import takt.engine.meta.Leader;
import takt.engine.meta.LeaseRecord;
import takt.engine.meta.MetastorePaths;
import takt.engine.meta.SpentTokens;
import takt.engine.meta.Tokens;
import takt.engine.publish.AppendProgress;
import takt.engine.publish.ShardBound;
import takt.engine.publish.ShardOwner;
import takt.engine.publish.SinkWon;
import takt.engine.publish.SoundTerms;

/** Makes values of any record that has a wire form, and spells them out. */
final class SampleRecords {
  static final List<StoredFormat<?>> FORMATS =
      List.of(
          JobRecord.FORMAT,
          MetastorePaths.ROSTER_FORMAT,
          Leader.FORMAT,
          LeaseRecord.FORMAT,
          Coordinators.FORMAT,
          Tokens.FORMAT,
          SpentTokens.FORMAT,
          Head.FORMAT,
          LogSegment.FORMAT,
          Checkpoint.Index.FORMAT,
          Published.FORMAT,
          Archived.FORMAT,
          Precedents.FORMAT,
          AppendProgress.FORMAT,
          SinkWon.FORMAT,
          SoundTerms.FORMAT,
          ShardBound.FORMAT,
          ShardOwner.FORMAT,
          Export.FORMAT,
          StoredFile.FORMAT,
          CodeArchive.FORMAT,
          EarlierValues.FORMAT);

  private SampleRecords() {}

  /** No list in it is empty, and no optional field absent. */
  static <M> M of(Class<M> type, SplittableRandom random) {
    return type.cast(make(type, random));
  }

  /** Adds a line for each field, with its path. */
  static void spell(String path, Object value, List<String> lines) {
    if (value instanceof Record) {
      for (RecordComponent field : value.getClass().getRecordComponents()) {
        try {
          spell(path + "." + field.getName(), field.getAccessor().invoke(value), lines);
        } catch (ReflectiveOperationException e) {
          throw new LinkageError(e.getMessage(), e);
        }
      }
    } else if (value instanceof List<?> list) {
      IntStream.range(0, list.size()).forEach(i -> spell(path + "[" + i + "]", list.get(i), lines));
    } else if (value instanceof Enum<?> constant) {
      lines.add(
          path
              + " = "
              + constant
              + " of "
              + Arrays.toString(constant.getDeclaringClass().getEnumConstants()));
    } else if (value instanceof int[] numbers) {
      lines.add(path + " = " + Arrays.toString(numbers));
    } else if (value instanceof byte[] bytes) {
      lines.add(path + " = 0x" + HexFormat.of().formatHex(bytes));
    } else {
      lines.add(
          path + " = " + (value instanceof long[] numbers ? Arrays.toString(numbers) : value));
    }
  }

  private static Object make(Type type, SplittableRandom random) {
    if (type instanceof ParameterizedType generic) {
      Type[] parts = generic.getActualTypeArguments();
      return generic.getRawType() == Map.class
          ? Map.of(make(parts[0], random), make(parts[1], random))
          : Stream.generate(() -> make(parts[0], random)).limit(random.nextInt(1, 3)).toList();
    }
    Class<?> plain = (Class<?>) type;
    if (plain.isRecord()) {
      return record(plain, random);
    } else if (plain.isEnum()) {
      return plain.getEnumConstants()[random.nextInt(plain.getEnumConstants().length)];
    } else if (plain.isArray()) {
      Object array = Array.newInstance(plain.getComponentType(), 3);
      IntStream.range(0, 3)
          .forEach(i -> Array.set(array, i, make(plain.getComponentType(), random)));
      return array;
    } else if (plain == ByteBuf.class) {
      return Unpooled.wrappedBuffer(of(byte[].class, random));
    } else if (plain == BitSet.class) {
      return BitSet.valueOf(of(byte[].class, random));
    }
    Map<Class<?>, Object> values =
        Map.of(
            long.class,
            random.nextLong() >> random.nextInt(64),
            int.class,
            random.nextInt(-1, 100),
            byte.class,
            (byte) random.nextInt(),
            boolean.class,
            random.nextBoolean(),
            String.class,
            "text-" + random.nextInt(1000));
    return requireNonNull(values.get(plain), plain.getName());
  }

  /** Draws again until the record's own checks pass. */
  private static Object record(Class<?> type, SplittableRandom random) {
    RecordComponent[] fields = type.getRecordComponents();
    while (true) {
      try {
        var constructor =
            type.getDeclaredConstructor(
                Arrays.stream(fields).map(RecordComponent::getType).toArray(Class<?>[]::new));
        constructor.setAccessible(true);
        return constructor.newInstance(
            Arrays.stream(fields).map(field -> make(field.getGenericType(), random)).toArray());
      } catch (InvocationTargetException e) {
        assertThat(e.getCause()).isInstanceOf(IllegalArgumentException.class);
      } catch (ReflectiveOperationException e) {
        throw new LinkageError(e.getMessage(), e);
      }
    }
  }
}
