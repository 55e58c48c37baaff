package takt.server.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import takt.api.connector.SourceContext;
import takt.connectors.Pins;
import takt.connectors.format.BinaryLayout;
import takt.connectors.format.InputField;

class InputFieldsTest {
  @Test
  void versionOneKeepsItsText() throws IOException {
    InputFields fields = new InputFields(List.of(new InputField("zip", true, false, false, false)));
    String golden =
        """
        {"version":1,"fields":[{"name":"zip","text":true,"choice":false,"required":false,"exact":false}]}""";

    assertThat(Pins.write(1, fields)).isEqualTo(golden);
    assertThat(Pins.read(golden, 1, InputFields.class)).isEqualTo(fields);
  }

  @Test
  void aDroppedCellStaysItsFieldsThroughLaterRevisions() throws IOException {
    InputFields narrow = named("a").after(named("a").after(named("a", "b")));
    InputFields stored = Pins.read(Pins.write(1, narrow), 1, InputFields.class);

    assertThatThrownBy(() -> named("a", "c").after(stored)).hasMessageContaining("field b, as c");
    assertThat(named("a", "b", "c").after(stored)).isEqualTo(named("a", "b", "c"));
  }

  @Test
  void aFieldMayRegainItsUnderscore() {
    assertThat(named("_id", "b").after(named("id", "b"))).isEqualTo(named("_id", "b"));
  }

  enum Kind {
    DEBIT
  }

  enum Appended {
    DEBIT,
    REFUND
  }

  enum Prepended {
    REFUND,
    DEBIT
  }

  @Test
  void aBinaryRecordKeepsItsTypesItsPartsAndItsConstants() {
    record Way(long from, long to) {}
    record Back(long to, long from) {}
    record First(Kind kind, List<Way> ways, long fee) {}
    record Grown(Appended kind, List<Way> ways, Long fee) {}
    record Shifted(Prepended kind, List<Way> ways, long fee) {}
    record Turned(Kind kind, List<Back> ways, long fee) {}
    record Retyped(Kind kind, List<Way> ways, double fee) {}
    record Longer(long from, long to, long via) {}
    record Widened(Kind kind, List<Longer> ways, long fee) {}
    record Added(Kind kind, List<Way> ways, long fee, Way home) {}
    InputFields first = binary(First.class);

    assertThatThrownBy(() -> binary(Widened.class).after(first))
        .hasMessageContaining("2[].3 is via");
    assertThat(binary(Added.class).after(first)).isEqualTo(binary(Added.class));
    assertThat(binary(Grown.class).after(first)).isEqualTo(binary(Grown.class));
    assertThatThrownBy(() -> binary(Shifted.class).after(first))
        .hasMessageContaining("1 has DEBIT at 0");
    assertThatThrownBy(() -> binary(Turned.class).after(first))
        .hasMessageContaining("2[].1 is from");
    assertThatThrownBy(() -> binary(Retyped.class).after(first)).hasMessageContaining("3 is LONG");
  }

  private static InputFields binary(Class<?> type) {
    var job = new SourceContext("test", 1, 100, type, Set.of());
    return new InputFields(InputField.of(job), List.of(), BinaryLayout.of(job));
  }

  private static InputFields named(String... names) {
    return new InputFields(
        Stream.of(names).map(name -> new InputField(name, true, false, false, false)).toList());
  }
}
