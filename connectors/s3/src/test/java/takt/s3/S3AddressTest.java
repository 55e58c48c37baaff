package takt.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class S3AddressTest {
  @ParameterizedTest
  @CsvSource({"s3://bucket,a", "s3://bucket/,a", "s3://bucket/x/y=1/,x/y=1/a"})
  void aSlashAtTheEndMakesNoOtherPlace(String text, String key) {
    assertThat(S3Address.parse(text).keyOf("a")).isEqualTo(key);
    assertThat(S3Address.parse(text)).hasToString(text.replaceFirst("/$", ""));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "s3://",
        "gs://bucket/a",
        "s3://me:hidden@bucket/a",
        "s3://bucket/a?key=hidden",
        "s3://bucket/a//b",
        "s3://bucket/../b",
        "s3://Bucket"
      })
  void anyOtherFormIsRefusedAndNotRepeated(String text) {
    assertThatThrownBy(() -> S3Address.parse(text))
        .hasMessageContaining("s3://BUCKET/PREFIX")
        .hasMessageNotContaining("hidden");
  }
}
