package takt.runtime.rows;

import java.util.ArrayList;
import java.util.List;
import takt.runtime.OutputSchema;
import takt.runtime.OutputSchema.Column;
import takt.runtime.codec.Codec;
import takt.runtime.codec.Type;

/**
 * One of a job's outputs.
 *
 * @param withOrigin whether the columns batch, partition and offset lead
 */
public record Output(String name, Codec codec, boolean withOrigin) {
  public static final String REJECTS = "rejects";

  /** A row of {@link #REJECTS}, after its origin. */
  public record Reject(String reason, String record) {}

  public OutputSchema schema() {
    List<Column> columns = new ArrayList<>();
    if (withOrigin) {
      for (String origin : List.of("batch", "partition", "offset")) {
        columns.add(new Column(origin, OutputSchema.Type.INTEGER));
      }
    }
    if (codec.type instanceof Type.Struct struct) {
      struct
          .fields()
          .forEach(field -> columns.add(new Column(columnOf(field), shown(field.type()))));
    } else {
      columns.add(new Column("value", shown(codec.type)));
    }
    return new OutputSchema(name, List.copyOf(columns));
  }

  /** The name of the column that a record's component fills. */
  public static String columnOf(Type.Field field) {
    if (field.type() == Type.Spelled.MESSAGE_KEY) {
      return OutputSchema.KEY;
    }
    return field.type() == Type.Spelled.HEADERS ? OutputSchema.HEADERS : field.name();
  }

  static OutputSchema.Type shown(Type type) {
    if (type instanceof Type.Boxed boxed) {
      return shown(boxed.primitive());
    } else if (type == Type.Primitive.BOOLEAN) {
      return OutputSchema.Type.BOOLEAN;
    } else if (type instanceof Type.Primitive primitive) {
      return primitive.isFloating() ? OutputSchema.Type.DOUBLE : OutputSchema.Type.INTEGER;
    } else if (type instanceof Type.Text
        || type instanceof Type.Spelled
        || type instanceof Type.Choice) {
      return OutputSchema.Type.TEXT;
    }
    return OutputSchema.Type.JSON;
  }
}
