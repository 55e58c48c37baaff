package takt.cli.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.services.s3.S3Client;
import takt.api.connector.InputLostException;
import takt.cli.SeaweedFs;
import takt.parquet.place.BucketPlace;
import takt.parquet.place.Place;
import takt.s3.Bucket;
import takt.s3.S3Address;

@EnabledIf("takt.cli.Installed#seaweedFs")
class BucketPlaceTest {
  @Test
  void aRealStoreKeepsWhatTheParquetConnectorsRelyOn(@TempDir Path folder) throws IOException {
    byte[] bytes = new byte[5 << 20];
    new Random(1).nextBytes(bytes);
    try (SeaweedFs store = new SeaweedFs(folder.resolve("store"));
        S3Client client = SeaweedFs.clientOf(store.port(), SeaweedFs.SECRET);
        FileChannel content = FileChannel.open(Files.write(folder.resolve("file"), bytes))) {
      Place place = new BucketPlace(new Bucket(client, new S3Address(SeaweedFs.BUCKET, "lake")));
      assertThat(place.create("_takt/1", new byte[] {1})).isTrue();
      assertThat(place.create("_takt/1", new byte[] {2})).isFalse();
      assertThat(place.readAll("_takt/1")).contains(new byte[] {1});
      assertThat(place.readAll("_takt/2")).isEmpty();

      place.write("_takt/staged", content);
      place.move("_takt/staged", "out/a b.parquet");
      place.move("_takt/staged", "out/a b.parquet");
      assertThat(place.list("")).isEqualTo(Map.of("_takt/1", 1L, "out/a b.parquet", 5L << 20));

      String version = place.versionOf("out/a b.parquet");
      assertThat(place.read("out/a b.parquet", version, 7, 4 << 20))
          .isEqualTo(Arrays.copyOfRange(bytes, 7, 7 + (4 << 20)));
      place.delete("out/a b.parquet");
      assertThatThrownBy(() -> place.read("out/a b.parquet", version, 0, 1))
          .isInstanceOf(InputLostException.class);
      assertThat(place.create("out/a b.parquet", new byte[9])).isTrue();
      assertThatThrownBy(() -> place.read("out/a b.parquet", version, 0, 1))
          .isInstanceOf(InputLostException.class);
    }
  }
}
