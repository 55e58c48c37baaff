package takt.connectors.format;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.NameValidator;
import org.apache.avro.Schema;
import takt.api.connector.Decoder;
import takt.api.connector.SourceContext;

/**
 * Decodes a job's records from Avro whose schemas the source knows at submit. A field may have any
 * name. Thread-safe.
 */
public final class AvroRecords {
  private final SourceContext job;
  private final RecordShape shape;

  public AvroRecords(SourceContext job) {
    this.job = job;
    shape = new RecordShape(job.recordType(), job.optionalFields(), job.semantics());
  }

  /** Those of the names that the job reads, in their order. Throws if it needs another. */
  public List<String> taken(List<String> names) throws DecodeException {
    return Arrays.stream(shape.names().columns(names))
        .filter(column -> column != FieldNames.NONE)
        .sorted()
        .mapToObj(names::get)
        .toList();
  }

  /** Throws unless the job can take records of this schema. */
  public void check(String schema) throws DecodeException {
    var unused = readerOf(schema, shape);
  }

  /** For one thread. Each record is led by the index of its schema, as an Avro int. */
  public <T> Decoder<T> decoder(Class<T> type, List<String> schemas) throws DecodeException {
    RecordShape target = new RecordShape(type, job.optionalFields(), job.semantics());
    List<AvroReaders.Reader> readers = new ArrayList<>();
    for (String schema : schemas) {
      readers.add(readerOf(schema, target));
    }
    AvroInput in = new AvroInput();
    return (bytes, start, length) -> {
      in.open(bytes, start, length);
      Object value = readers.get(in.choice(readers.size())).read(in);
      if (value instanceof DecodeException bad) {
        throw bad;
      }
      return type.cast(requireNonNull(value));
    };
  }

  private AvroReaders.Reader readerOf(String schema, RecordShape target) throws DecodeException {
    try {
      return new AvroReaders(job.semantics(), path -> null)
          .of(new Schema.Parser(NameValidator.NO_VALIDATION).parse(schema), target);
    } catch (AvroRuntimeException e) {
      throw new DecodeException("its schema is not valid: " + e.getMessage());
    }
  }
}
