package takt.server.job;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import takt.api.connector.SourceContext;
import takt.connectors.Pins;
import takt.connectors.format.BinaryLayout;
import takt.connectors.format.FieldNames;
import takt.connectors.format.Format;
import takt.connectors.format.InputField;
import takt.engine.job.Code;
import takt.engine.job.Endpoint;
import takt.engine.job.JobSpec;
import takt.kafka.KafkaAddress;
import takt.kafka.source.schemas.TopicLayout;

/**
 * The fields that one revision of a job reads from a topic, as {@link Code#inputFields} keeps them.
 * HTTP ingest turns CSV into records by them, without loading the job.
 *
 * @param dropped on a topic in CSV or binary, the fields that earlier revisions had in the cells
 *     after these. Records with those cells may still wait there.
 * @param layout on a binary topic, the {@link BinaryLayout}
 */
public record InputFields(
    List<InputField> fields,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<InputField> dropped,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> layout) {
  private static final int VERSION = 1;

  public InputFields {
    dropped = requireNonNullElse(dropped, List.of());
    layout = requireNonNullElse(layout, List.of());
  }

  InputFields(List<InputField> fields) {
    this(fields, List.of(), List.of());
  }

  /**
   * Those of one of a revision's sources. It is empty for an upgrade that an earlier release
   * stored.
   */
  public static Optional<InputFields> of(Code code, int source, TopicLayout topic)
      throws IOException {
    return read(code.inputFields(), code.revision(), source, topic);
  }

  /** Whether a source's records have no names, and its pin does not tell how code read them. */
  static boolean areOnlyInCode(Endpoint.Member source, boolean isAsSubmitted) {
    if (!isTopic(source)) {
      return false;
    }
    try {
      TopicLayout topic = TopicLayout.of(source.pinned());
      return topic.byPosition() && (!isAsSubmitted || topic.format() == Format.BINARY);
    } catch (IOException reportedWhenTheSourceIsOpened) {
      return false;
    }
  }

  /** A text for each source, which is empty unless the source is a topic. */
  static List<String> stored(JobSpec spec, List<SourceContext> sources) {
    return texts(spec, sources, (own, source, topic) -> own);
  }

  /** As {@link #stored}, but refuses code that would misread what was written for earlier code. */
  static List<String> storedAfter(List<String> earlier, JobSpec spec, List<SourceContext> sources) {
    int revision = spec.code().revision() - 1;
    return texts(
        spec,
        sources,
        (own, source, topic) -> read(earlier, revision, source, topic).map(own::after).orElse(own));
  }

  /** As {@link #stored}, for code of an earlier release, which may have dropped the last cells. */
  static List<String> learned(JobSpec spec, List<SourceContext> sources) {
    return texts(
        spec,
        sources,
        (own, source, topic) -> {
          try {
            return own.after(new InputFields(topic.fieldsAtSubmit()));
          } catch (IllegalArgumentException thatReleaseLetItMoveThem) {
            return own;
          }
        });
  }

  /** What becomes of a revision's own fields on a topic whose records have no names. */
  private interface FieldsOnTopic {
    InputFields of(InputFields own, int source, TopicLayout topic) throws IOException;
  }

  private static List<String> texts(
      JobSpec spec, List<SourceContext> sources, FieldsOnTopic onTopic) {
    List<String> texts = new ArrayList<>();
    try {
      for (Endpoint.Member part : spec.source().parts()) {
        if (!isTopic(part)) {
          texts.add("");
          continue;
        }
        int source = texts.size();
        TopicLayout topic = TopicLayout.of(part.pinned());
        InputFields own = of(sources.get(source), topic);
        texts.add(Pins.write(VERSION, topic.byPosition() ? onTopic.of(own, source, topic) : own));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return texts;
  }

  private static InputFields of(SourceContext job, TopicLayout topic) {
    boolean isBinary = topic.byPosition() && topic.format() == Format.BINARY;
    return new InputFields(
        InputField.ofTextFormats(job), List.of(), isBinary ? BinaryLayout.of(job) : List.of());
  }

  private static boolean isTopic(Endpoint.Member source) {
    return source.scheme().equals(KafkaAddress.SCHEME);
  }

  private static Optional<InputFields> read(
      List<String> stored, int revision, int source, TopicLayout topic) throws IOException {
    if (source < stored.size() && !stored.get(source).isEmpty()) {
      return Optional.of(Pins.read(stored.get(source), VERSION, InputFields.class));
    }
    return revision == 0 ? Optional.of(new InputFields(topic.fieldsAtSubmit())) : Optional.empty();
  }

  /** Refuses to read by these fields' positions what has been written by the earlier ones'. */
  InputFields after(InputFields earlier) {
    List<InputField> cells =
        Stream.concat(earlier.fields.stream(), earlier.dropped.stream()).toList();
    FieldNames names = new FieldNames(fields);
    for (int before = 0; before < cells.size(); before++) {
      String name = cells.get(before).name();
      int now = names.resembledBy(name);
      if (now != FieldNames.NONE && now != before) {
        throw new IllegalArgumentException(
            ("the new code moves the input field %s from cell %d to cell %d, and the topic's"
                    + " records have no names; keep the fields' order, and add new ones at the end")
                .formatted(name, before + 1, now + 1));
      }
      // Before V5, a component's name lost its leading underscore.
      if (now == FieldNames.NONE
          && before < fields.size()
          && !fields.get(before).name().equals("_" + name)) {
        throw new IllegalArgumentException(
            ("the new code reads cell %d, which holds the input field %s, as %s, and the topic's"
                    + " records have no names; add a new field at the end, or give a renamed one"
                    + " @Named(\"%s\")")
                .formatted(before + 1, name, fields.get(before).name(), name));
      }
    }
    BinaryLayout.requireSuccession(earlier.layout, layout);
    return new InputFields(fields, cells.stream().skip(fields.size()).toList(), layout);
  }
}
