package takt.kafka.source.schemas;

import java.io.IOException;
import java.util.List;
import takt.connectors.format.Format;
import takt.connectors.format.InputField;
import takt.kafka.source.PinnedTopic;

/**
 * How a job's topic holds its records.
 *
 * @param byPosition whether they are binary, or CSV without a header: the job's fields in order
 * @param fieldsAtSubmit those of the job's first revision
 */
public record TopicLayout(Format format, boolean byPosition, List<InputField> fieldsAtSubmit) {
  public static TopicLayout of(String pinnedSource) throws IOException {
    PinnedTopic pinned = PinnedTopic.read(pinnedSource);
    Format format = Format.named(pinned.format());
    return new TopicLayout(
        format,
        (format == Format.CSV || format == Format.BINARY) && pinned.decoder().isEmpty(),
        pinned.fields());
  }
}
