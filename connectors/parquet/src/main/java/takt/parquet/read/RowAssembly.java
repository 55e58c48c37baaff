package takt.parquet.read;

import static java.nio.charset.StandardCharsets.UTF_8;
import static takt.parquet.read.BadFileException.damagedUnless;

import com.fasterxml.jackson.databind.node.TextNode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.ColumnReader;
import org.apache.parquet.schema.GroupType;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.ListLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.MapKeyValueTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.MapLogicalTypeAnnotation;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.Type;
import org.apache.parquet.schema.Type.Repetition;
import org.jspecify.annotations.Nullable;

/**
 * Puts rows together from some of a file's columns, as Avro records. For one thread.
 *
 * <p>Each value in a column has two levels. Its definition level says how many of the optional or
 * repeated fields on its path are there, and its repetition level says which list it goes on with.
 * The first column under a field decides, and all others must agree.
 */
final class RowAssembly {
  /** A field's place in the schema. */
  private record At(List<String> path, int definition, int repetition) {
    At in(Type field) {
      return new At(
          Stream.concat(path.stream(), Stream.of(field.getName())).toList(),
          definition + (field.isRepetition(Repetition.REQUIRED) ? 0 : 1),
          repetition + (field.isRepetition(Repetition.REPEATED) ? 1 : 0));
    }
  }

  private interface Copier {
    /**
     * @param repetition the level that each column under the field must have next
     */
    void copy(int repetition, AvroOutput out);
  }

  private record Node(String schema, Copier copier) {}

  private final MessageType schema;
  private final boolean isUtc;
  private final List<ColumnDescriptor> columns = new ArrayList<>();
  private final Node root;
  private final ColumnReader[] readers;
  private final long[] valuesLeft;
  private int records;

  /**
   * @param taken the names of the top fields to read
   * @param isUtc whether times without a zone are in UTC
   */
  RowAssembly(MessageType schema, List<String> taken, boolean isUtc) {
    this.schema = schema;
    this.isUtc = isUtc;
    root = record(taken.stream().map(schema::getType).toList(), new At(List.of(), 0, 0));
    readers = new ColumnReader[columns.size()];
    valuesLeft = new long[readers.length];
  }

  String avroSchema() {
    return root.schema();
  }

  int columnCount() {
    return readers.length;
  }

  /** Goes on with another row group. */
  @SuppressWarnings("deprecation") // The reader's count is the only one of a nested column.
  void open(Function<ColumnDescriptor, ColumnReader> readerOf) {
    for (int i = 0; i < readers.length; i++) {
      readers[i] = readerOf.apply(columns.get(i));
      valuesLeft[i] = readers[i].getTotalValueCount();
    }
  }

  void copyRow(AvroOutput out) {
    root.copier().copy(0, out);
  }

  /** To be called after a row group's last row. */
  void requireEnd() {
    for (long left : valuesLeft) {
      damagedUnless(left == 0, "a column has more rows than its row group");
    }
  }

  private Node record(List<Type> fields, At at) {
    String name = "r" + records++;
    List<String> schemas = new ArrayList<>();
    Copier[] copiers = new Copier[fields.size()];
    for (int i = 0; i < copiers.length; i++) {
      Node field = field(fields.get(i), at);
      copiers[i] = field.copier();
      schemas.add(
          "{\"name\":%s,\"type\":%s}"
              .formatted(new TextNode(fields.get(i).getName()), field.schema()));
    }
    return new Node(
        "{\"type\":\"record\",\"name\":\"%s\",\"fields\":%s}".formatted(name, schemas),
        (repetition, out) -> {
          for (Copier copier : copiers) {
            copier.copy(repetition, out);
          }
        });
  }

  private Node field(Type field, At outer) {
    At at = outer.in(field);
    int first = columns.size();
    return field.isRepetition(Repetition.REPEATED)
        ? array(first, value(field, at, at.definition()), at)
        : value(field, at, outer.definition());
  }

  /**
   * A union of null and the field's type.
   *
   * @param outerDefinition the level that says that all around the value is there
   */
  private Node value(Type field, At at, int outerDefinition) {
    int first = columns.size();
    List<String> branches;
    Copier present;
    if (field.isPrimitive()) {
      LeafType leaf = LeafType.of(field.asPrimitiveType(), isUtc);
      branches = leaf.branches();
      present = leaf(at, leaf.copy());
    } else {
      Node group = group(field.asGroupType(), at);
      branches = List.of(group.schema());
      present =
          (repetition, out) -> {
            out.putWhole(1);
            group.copier().copy(repetition, out);
          };
    }
    int end = columns.size();
    if (end == first) {
      throw new BadFileException("has a column without any field");
    }
    int definition = at.definition();
    return new Node(
        Stream.concat(Stream.of("\"null\""), branches.stream())
            .collect(Collectors.joining(",", "[", "]")),
        (repetition, out) -> {
          if (readers[first].getCurrentDefinitionLevel() >= definition) {
            present.copy(repetition, out);
          } else {
            pass(first, end, repetition, outerDefinition);
            out.putWhole(0);
          }
        });
  }

  private Copier leaf(At at, BiConsumer<ColumnReader, AvroOutput> copy) {
    int column = columns.size();
    columns.add(schema.getColumnDescription(at.path().toArray(String[]::new)));
    int definition = at.definition();
    return (repetition, out) -> {
      ColumnReader reader = expect(column, repetition, definition);
      copy.accept(reader, out);
      reader.consume();
    };
  }

  private Node group(GroupType group, At at) {
    LogicalTypeAnnotation meaning = group.getLogicalTypeAnnotation();
    if (group.getFieldCount() != 1 || !group.getType(0).isRepetition(Repetition.REPEATED)) {
      return record(group.getFields(), at);
    }
    Type entry = group.getType(0);
    At inner = at.in(entry);
    int first = columns.size();
    if (meaning instanceof ListLogicalTypeAnnotation) {
      // Old writers have no level between a list and its elements.
      boolean isElement =
          entry.isPrimitive()
              || entry.asGroupType().getFieldCount() != 1
              || entry.asGroupType().getType(0).isRepetition(Repetition.REPEATED)
              || List.of("array", group.getName() + "_tuple").contains(entry.getName());
      return isElement
          ? field(entry, at)
          : array(first, field(entry.asGroupType().getType(0), inner), inner);
    } else if (meaning instanceof MapLogicalTypeAnnotation
        || meaning instanceof MapKeyValueTypeAnnotation) {
      return map(entry.asGroupType(), inner);
    }
    return record(group.getFields(), at);
  }

  /** Avro's keys are texts. A map whose keys are neither those nor integers is a list of pairs. */
  private Node map(GroupType entry, At at) {
    int first = columns.size();
    Type key = entry.getType(0);
    BiConsumer<ColumnReader, AvroOutput> asText =
        entry.getFieldCount() == 2 && key.isPrimitive() && key.isRepetition(Repetition.REQUIRED)
            ? keyAsText(key.asPrimitiveType())
            : null;
    if (asText == null) {
      return array(first, record(entry.getFields(), at), at);
    }
    Copier keys = leaf(at.in(key), asText);
    Node values = field(entry.getType(1), at);
    Copier both =
        (repetition, out) -> {
          keys.copy(repetition, out);
          values.copier().copy(repetition, out);
        };
    return new Node(
        "{\"type\":\"map\",\"values\":%s}".formatted(values.schema()), repeated(first, both, at));
  }

  private static @Nullable BiConsumer<ColumnReader, AvroOutput> keyAsText(PrimitiveType key) {
    LogicalTypeAnnotation meaning = key.getLogicalTypeAnnotation();
    boolean isSigned =
        meaning == null
            || (meaning instanceof LogicalTypeAnnotation.IntLogicalTypeAnnotation whole
                && whole.isSigned());
    return switch (key.getPrimitiveTypeName()) {
      case BINARY ->
          LeafType.of(key, false).isText()
              ? (in, out) -> out.putBytes(in.getBinary().toByteBuffer())
              : null;
      case INT32 ->
          isSigned ? (in, out) -> out.putBytes(("" + in.getInteger()).getBytes(UTF_8)) : null;
      case INT64 ->
          isSigned ? (in, out) -> out.putBytes(("" + in.getLong()).getBytes(UTF_8)) : null;
      default -> null;
    };
  }

  private Node array(int first, Node element, At at) {
    return new Node(
        "{\"type\":\"array\",\"items\":%s}".formatted(element.schema()),
        repeated(first, element.copier(), at));
  }

  /** Each element is a block of its own, since their number is known only at the end. */
  private Copier repeated(int first, Copier element, At at) {
    int end = columns.size();
    int definition = at.definition();
    int own = at.repetition();
    return (repetition, out) -> {
      if (readers[first].getCurrentDefinitionLevel() < definition) {
        pass(first, end, repetition, definition - 1);
      } else {
        int level = repetition;
        do {
          out.putWhole(1);
          element.copy(level, out);
          level = own;
        } while (valuesLeft[first] > 0 && readers[first].getCurrentRepetitionLevel() == own);
      }
      out.putWhole(0);
    };
  }

  /** Moves some columns past a value that is missing. */
  private void pass(int first, int end, int repetition, int definition) {
    for (int column = first; column < end; column++) {
      expect(column, repetition, definition).consume();
    }
  }

  private ColumnReader expect(int column, int repetition, int definition) {
    ColumnReader reader = readers[column];
    damagedUnless(
        --valuesLeft[column] >= 0
            && reader.getCurrentRepetitionLevel() == repetition
            && reader.getCurrentDefinitionLevel() == definition,
        "its columns do not agree on a row");
    return reader;
  }
}
