package takt.connectors;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LocalPathsTest {
  @ParameterizedTest
  @ValueSource(strings = {"s3://key:secret@b/k", "dbfs:/k", "file:///k", "s3:b", "me@host.org:k"})
  void anAddressIsRefusedWithoutItsPassword(String address) {
    assertThatThrownBy(() -> LocalPaths.of(address))
        .hasMessageContaining("is not supported")
        .hasMessageNotContaining("secret");
  }

  @ParameterizedTest
  @ValueSource(strings = {"backup", "./s3:", "/mnt/s3:/b", "backup-2027-01-05T07:30", "at7:30/x"})
  void aPathMayHaveAColon(String path) {
    assertThat(LocalPaths.of(path)).hasToString(path);
  }
}
