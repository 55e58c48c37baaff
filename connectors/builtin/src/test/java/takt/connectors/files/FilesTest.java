package takt.connectors.files;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import takt.api.Lenient;
import takt.api.connector.Cut;
import takt.api.connector.Decoder;
import takt.api.connector.InputLostException;
import takt.api.connector.Position;
import takt.api.connector.RecordSink;
import takt.api.connector.Semantics;
import takt.api.connector.Source;
import takt.api.connector.SourceContext;
import takt.api.connector.SourceReader;
import takt.connectors.SourceReading;
import takt.testsupport.Fuzzer;

class FilesTest {
  record Sale(long saleId, String item, byte label) {}

  static final SourceContext CONTEXT = SourceReading.context(Sale.class, 100);

  @TempDir Path folder;

  private Source open(String options) throws IOException {
    return SourceReading.open("files:" + folder + options, CONTEXT);
  }

  /** As a release without these options pinned the folder, which then reads the same. */
  private List<String> recordsAlsoOfAnEarlierPin(String options) throws IOException {
    FilesPin pin = FilesPin.read(new FilesProvider().pin("files:" + folder + options, CONTEXT));
    String former = new FilesPin(pin.folder(), pin.records(), ',', pin.files(), null).write();
    List<String> read = records(open(options));
    assertThat(records(new FilesProvider().open(former, CONTEXT))).isEqualTo(read);
    return read;
  }

  private Path write(String name, String text) throws IOException {
    return Files.writeString(folder.resolve(name), text);
  }

  /** Notes each record as "batch partition offset value". */
  private static RecordSink noting(String place, Decoder<Sale> decoder, List<String> into) {
    return (offset, bytes, start, length) -> {
      try {
        Sale sale = decoder.decode(bytes, start, length);
        into.add(place + offset + " " + sale.saleId() + "/" + sale.item());
      } catch (IOException e) {
        into.add(place + offset + " " + e.getMessage());
      }
    };
  }

  static List<String> records(Source source) throws IOException {
    List<String> all = new ArrayList<>();
    for (int p = 0; p < source.partitions(); p++) {
      String partition = " " + p + " ";
      Decoder<Sale> decoder = source.decoder(p, Sale.class);
      SourceReading.readAll(source, p, batch -> noting(batch + partition, decoder, all));
    }
    return all;
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "sale_id,item,label\n1,tea,0\n2,é,1\n3,jam,0\n",
        "\uFEFFsale_id,item\r\n1,tea\r\n2,é\r\n3,jam",
        "\uFEFF\"sale_id\",\"item\"\r\"1\",\"tea\"\r\" 2 \",\"é\"\r\"3\",\"jam\"",
        "\n \t\n Item , note, SALE_ID \n\n tea ,\"a,\n\n\"\"b\"\"\", 1\n  \r\né,5\" nail,2\njam,,3\n\n",
        ";;\nsaleId;Item\n1;tea\n;\n\"\";\"\"\n2;é\n3;jam\n ; ;",
        "SALE-ID\titem\n1\ttea\n\t\n2\té\n3\tjam\n",
        "Sale ID,item,,\n 1 , \"tea\" ,,\n2,é,,,\n+3,jam\n"
      })
  void aMessyFileReadsTheSameAsACleanOne(String text) throws IOException {
    write("a.csv", text);
    assertThat(records(open("?records=2")))
        .containsExactly("0 0 0 1/tea", "0 0 1 2/é", "1 0 2 3/jam");
  }

  @Test
  void filesArePartitionsInStringOrderEmptyOnesToo() throws IOException {
    write("10.jsonl", "\uFEFF{\"sale_id\":1,\"item\":\"a\"}\r\n\n{\"item\":\"b\",\"sale_id\":2}");
    write("2.csv", "");
    write("B.CSV", "sale_id;item\n");
    write("a.csv", "sale_id;item\n3;c,d\n");
    write("notes.txt", "ignored");
    Source source = open("?records=1&delimiter=;");
    assertThat(source.partitions()).isEqualTo(4);
    assertThat(records(source)).containsExactly("0 0 0 1/a", "1 0 1 2/b", "0 3 0 3/c,d");
    assertThat(SourceReading.readAll(source, 0, batch -> (o, b, s, l) -> {})).hasSize(2);
  }

  @Test
  void aBadRecordSpoilsNoOther() throws IOException {
    String text = "sale_id,item\n1,é\n2,\"open\n3,ok\n4,\"shut\"\n5,%s\n6,\"open\n7,ok";
    Files.write(folder.resolve("a.csv"), text.formatted("x".repeat(3 << 20)).getBytes(ISO_8859_1));
    assertThat(records(open("")))
        .containsExactly(
            "0 0 0 not UTF-8 at byte 2",
            "0 0 1 not CSV: a quote is never closed",
            "0 0 2 3/ok",
            "0 0 3 4/shut",
            "0 0 4 longer than 1 MiB; only its start is shown",
            "0 0 5 not CSV: a quote is never closed",
            "0 0 6 7/ok");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recordsAreTheSameWhereverCutsAndBuffersEnd(boolean packed) throws IOException {
    Random random = new Random(4);
    StringBuilder text = new StringBuilder("sale_id,item\r\n");
    List<String> items = new ArrayList<>();
    for (int i = 0; i < 20_000; i++) {
      StringBuilder item = new StringBuilder();
      random.ints(random.nextInt(30), 0, 6).forEach(c -> item.append("\"\n\r, é".charAt(c)));
      items.add(i + " " + i + "/" + item);
      text.append(i).append(",\"").append(item.toString().replace("\"", "\"\"")).append("\" \r\n");
    }
    Files.write(
        folder.resolve(packed ? "a.csv.gz" : "a.csv"),
        packed ? gzip(text.toString()) : text.toString().getBytes(UTF_8));
    for (int size : new int[] {packed ? 401 : 3, 997, 50_000}) {
      Source source = open("?rows_in_cells=true&records=" + size);
      Decoder<Sale> decoder = source.decoder(0, Sale.class);
      List<String> read = new ArrayList<>();
      List<String> again = new ArrayList<>();
      Position from = source.start(0);
      for (Cut cut : SourceReading.readAll(source, 0, batch -> noting("", decoder, read))) {
        try (SourceReader reader = source.open(List.of(), SourceReading.READER)) {
          reader.reread(from, cut.end(), noting("", decoder, again));
        }
        from = cut.end();
      }
      assertThat(read).isEqualTo(items);
      assertThat(again).isEqualTo(items);
    }
  }

  @Test
  void aMissingOrRepeatedColumnIsRefusedAtSubmitByName() throws IOException {
    write("a.csv", "id,item\n");
    assertThatThrownBy(() -> open(""))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContainingAll("a.csv", "no column named sale_id among 'id', 'item'");
    write("a.csv", "sale_id,item,Item\n");
    assertThatThrownBy(() -> open("")).hasMessageContaining("the column item appears twice");
    assertThatThrownBy(() -> open("?records=0")).hasMessageContaining("records is '0'");
    assertThatThrownBy(() -> open("/none")).hasMessageContaining("there is no folder at");
  }

  @Test
  void aFileThatChangesOrGoesStopsTheJobButATouchedOneDoesNot() throws IOException {
    Path file = write("a.csv", "sale_id,item\n1,tea\n");
    Source source = open("");
    Files.setLastModifiedTime(file, FileTime.fromMillis(1000));
    assertThat(records(source)).hasSize(1);
    for (String changed : List.of("sale_id,item\n2,tea\n", "sale_id,item\n1,tea\n2,jam\n")) {
      write("a.csv", changed);
      assertThatThrownBy(() -> records(source))
          .isInstanceOf(InputLostException.class)
          .hasMessageContaining(file.toString());
    }
    Files.delete(file);
    assertThatThrownBy(() -> records(source)).isInstanceOf(InputLostException.class);
  }

  @Test
  void aStoredSourceOfVersionOneStillOpens() throws IOException {
    Files.write(folder.resolve("a.csv"), "sale_id;item\n1;tea\n2;jam\n".getBytes(UTF_8));
    String pinned =
        Files.readString(Path.of("src/test/resources/files-v1.json"))
            .replace("/data", folder.toString());
    assertThat(records(new FilesProvider().open(pinned, CONTEXT)))
        .containsExactly("0 0 0 1/tea", "1 0 1 2/jam");
    assertThatThrownBy(() -> new FilesProvider().open("{\"version\":4}", CONTEXT))
        .hasMessageContaining("version 4");
  }

  @Test
  void aStoredSourceOfVersionTwoStillOpens() throws IOException {
    Files.write(folder.resolve("a.csv"), "sale_id;item\n1;tea\n2;jam\n".getBytes(UTF_8));
    String pinned =
        Files.readString(Path.of("src/test/resources/files-v2.json"))
            .replace("/data", folder.toString());
    assertThat(records(new FilesProvider().open(pinned, CONTEXT)))
        .containsExactly("0 0 0 1/tea", "1 0 1 2/jam");
  }

  @Test
  void aTornRowOrARepeatedHeaderIsRejectedButNotInAReplayOfTheFirstRules() throws IOException {
    write("a.csv", "item,sale_id,label\ntea,1,0\n,,\nitem,sale_id,label\njam,2");
    String pinned = new FilesProvider().pin("files:" + folder, CONTEXT);
    assertThat(records(new FilesProvider().open(pinned, CONTEXT)))
        .containsExactly(
            "0 0 0 1/tea",
            "0 0 1 the header is repeated",
            "0 0 2 2 values for 3 columns; the row is cut off");
    var first = new SourceContext("test", 1, 100, Sale.class, Set.of("label"), Semantics.V1);
    assertThat(records(new FilesProvider().open(pinned, first))).hasSize(4).endsWith("0 0 3 2/jam");
  }

  @Test
  void aRepeatedHeaderIsRejectedAfterAByteOrderMarkToo() throws IOException {
    write("a.csv", "\uFEFFitem,sale_id\ntea,1\n\uFEFFitem,sale_id\njam,2");
    assertThat(
            records(
                new FilesProvider()
                    .open(new FilesProvider().pin("files:" + folder, CONTEXT), CONTEXT)))
        .containsExactly("0 0 0 1/tea", "0 0 1 the header is repeated", "0 0 2 2/jam");
  }

  private static byte[] gzip(String text) throws IOException {
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try (GZIPOutputStream out = new GZIPOutputStream(packed)) {
      out.write(text.getBytes(UTF_8));
    }
    return packed.toByteArray();
  }

  @Test
  void usualExtensionsAreReadAndLeftoversAreNot() throws IOException {
    Path joined = Files.write(folder.resolve("a.csv.gz"), gzip("sale_id,item\n1,a\n"));
    Files.write(joined, gzip("2,b\n"), StandardOpenOption.APPEND);
    write("b.tsv", "sale_id\titem\n3\tc\n");
    write("c.ndjson", "{\"sale_id\":4,\"item\":\"d\"}");
    Files.createDirectory(folder.resolve("_temporary"));
    for (String name :
        List.of(
            ".a.csv",
            "_tmp.csv",
            "~$a.csv",
            "b.tsv~",
            "d.csv.tmp",
            "_temporary/a.csv",
            "README.md")) {
      write(name, "sale_id,item\n9,z\n");
    }
    assertThat(records(open("?records=1")))
        .containsExactly("0 0 0 1/a", "1 0 1 2/b", "0 1 0 3/c", "0 2 0 4/d");
  }

  @Test
  void whatMightBeInputIsRefusedByNameUntilTheAddressDecides() throws IOException {
    write("a.csv", "sale_id,item\n1,a\n");
    write("b.txt", "sale_id,item\n2,b\n");
    Files.createDirectory(folder.resolve("old"));
    write("old/c.csv", "sale_id,item\n3,c\n");
    assertThatThrownBy(() -> open("")).hasMessageContaining("cannot tell how to read b.txt");
    assertThatThrownBy(() -> open("?format=csv")).hasMessageContaining("subfolders: old/c.csv");
    assertThat(records(open("?include=*.csv"))).containsExactly("0 0 0 1/a");
    assertThat(records(open("?include=**&format=csv"))).hasSize(3).endsWith("0 2 0 3/c");
    Files.write(folder.resolve("a.csv.gz"), gzip("sale_id,item\n1,a\n"));
    assertThatThrownBy(() -> open("?include=a*")).hasMessageContaining("both a.csv and a.csv.gz");
  }

  @Test
  void anyNumberOfFoldersIncludesNone() throws IOException {
    write("a.csv", "sale_id,item\n1,a\n");
    Files.createDirectories(folder.resolve("old/er"));
    write("old/b.csv", "sale_id,item\n2,b\n");
    write("old/er/c.csv", "sale_id,item\n3,c\n");

    assertThat(records(open("?include=**/*.csv"))).hasSize(3);
    assertThat(records(open("?include={**/*.csv,**/*.tsv}"))).hasSize(3);
    assertThat(records(open("?include=old/**/*.csv"))).hasSize(2);
    assertThat(records(open("?include=*/**/*.csv"))).hasSize(2);
  }

  @Test
  void aFileThatAPatternAsksForIsNotTakenForANote() throws IOException {
    write("sales.CA", "sale_id,item\n1,a\n");
    write("sales.MD", "sale_id,item\n2,b\n");
    write("sales.md5", "d41d8cd9\n");

    assertThat(records(open("?include=sales.*&format=csv"))).hasSize(2).endsWith("0 1 0 2/b");
    assertThat(records(open("?format=csv"))).hasSize(2);
  }

  @Test
  void aLinkBesideItsTargetIsRefused() throws IOException {
    write("a.csv", "sale_id,item\n1,a\n");
    Files.createSymbolicLink(folder.resolve("latest.csv"), Path.of("a.csv"));

    assertThatThrownBy(() -> open("")).hasMessageContaining("a.csv and latest.csv, which a link");
    assertThat(records(open("?include=latest.csv"))).hasSize(1);
  }

  @Test
  void aFileOfWhichNothingCanBeReadIsRefusedWithTheCause() throws IOException {
    String line = "{\"sale_id\":1,\"item\":\"a\"}";
    assertRefused("a.jsonl", (line + "\n").getBytes(UTF_16), "UTF-16");
    assertRefused("a.csv", "sale_id,item\n1,a\n".getBytes(UTF_16), "UTF-16");
    assertRefused("a.json", ("[" + line + "]").getBytes(UTF_8), "one object a line");
    assertRefused(
        "a.json", ("[\n" + line + ",\n" + line + "\n]").getBytes(UTF_8), "one object a line");
    assertRefused("a.csv", "sale_id;item\n1,0;a\n2,0;b".getBytes(UTF_8), "'1,0' is not a whole");
    assertRefused("a.csv.gz", Arrays.copyOf(gzip("sale_id,item\n1,a\n"), 20), "cut off");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a.csv", "a.jsonl"})
  @Timeout(600)
  void aMangledFileIsReadOrRefused(String name) throws IOException {
    String text =
        name.endsWith("csv")
            ? "\uFEFFSale ID;item;label\r\n1;\"a\n\"\"b\";0\r\n2;é;\r\n"
            : "{\"saleId\":1,\"item\":\"a\"}\n{\"sale_id\":2,\"item\":\"é\",\"label\":1}\n";
    Fuzzer fuzzer = new Fuzzer(Fuzzer.TEXT, 4 << 20, IllegalArgumentException.class);
    Fuzzer.Decoder read =
        bytes -> {
          Files.write(folder.resolve(name), bytes);
          records(open(""));
        };
    assertThat(fuzzer.refusals(text.getBytes(UTF_8), Fuzzer.ROUNDS / 4, read)).isPositive();
  }

  @Test
  @Timeout(600)
  void aMangledGzipFileOfTwoMembersGivesAllItsRecordsOrAnError() throws IOException {
    byte[] first = gzip("sale_id,item\n1,a\n");
    byte[] second = gzip("2,b\n");
    byte[] whole = ByteBuffer.allocate(first.length + second.length).put(first).put(second).array();
    Fuzzer fuzzer =
        new Fuzzer(Fuzzer.WORDS, 4 << 20, IllegalArgumentException.class, InputLostException.class);
    Fuzzer.Decoder read =
        bytes -> {
          Files.write(folder.resolve("a.csv.gz"), bytes);
          List<String> found = records(open(""));
          // Cut just where a member ends, it is a sound file.
          if (bytes.length != first.length && bytes.length > 0) {
            assertThat(found).containsExactly("0 0 0 1/a", "0 0 1 2/b");
          }
        };
    assertThat(fuzzer.refusals(whole, Fuzzer.ROUNDS / 4, read)).isPositive();
  }

  @Test
  @Timeout(600)
  void aMangledListOfFilesIsReadOrRefused() throws IOException {
    var file = new PinnedFile("a.csv", 1, 2, 3, FileLayout.COMMAS);
    byte[] whole = new FilesPin("/data", 1, ',', List.of(file), null).write().getBytes(UTF_8);
    Fuzzer fuzzer = new Fuzzer(Fuzzer.TEXT, 1 << 20, IOException.class);
    assertThat(
            fuzzer.refusals(whole, Fuzzer.ROUNDS, bytes -> FilesPin.read(new String(bytes, UTF_8))))
        .isPositive();
  }

  /** Stored without compression, so the changed digit unpacks, and only the last bytes show it. */
  private static byte[] gzipWithAWrongDigit(int rows) throws IOException {
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try (GZIPOutputStream out =
        new GZIPOutputStream(packed) {
          {
            def.setLevel(Deflater.NO_COMPRESSION);
          }
        }) {
      out.write(("sale_id,item\n" + "7,tea\n".repeat(rows)).getBytes(UTF_8));
    }
    return packed.toString(ISO_8859_1).replaceFirst("7,tea", "6,tea").getBytes(ISO_8859_1);
  }

  @Test
  void aDamagedGzipFileIsRefusedOrGivesNoRecord() throws IOException {
    assertRefused("a.csv.gz", gzipWithAWrongDigit(10_000), "cannot be unpacked");

    Files.write(folder.resolve("a.csv.gz"), gzipWithAWrongDigit(6_000_000));
    Source large = open("?records=1");
    List<Long> handedOver = new ArrayList<>();
    assertThatThrownBy(
            () ->
                SourceReading.readAll(
                    large, 0, batch -> (offset, b, s, l) -> handedOver.add(offset)))
        .isInstanceOf(InputLostException.class);
    assertThat(handedOver.size()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"Label?", "Label %", "#label", "label (0 or 1)", "Label [€]", "@label"})
  void anOptionalFieldIsNotZeroBesideItsNameWithSigns(String name) throws IOException {
    assertRefused("a.csv", ("sale_id,item," + name + "\n1,a,1\n").getBytes(UTF_8), name);
    String json = "{\"sale_id\":1,\"item\":\"a\",\"" + name + "\":1}";
    assertRefused("a.jsonl", json.getBytes(UTF_8), name);

    write("a.csv", "sale_id,item,label," + name + "\n1,a,1,2\n");
    write("b.jsonl", json.replace("}", ",\"label\":1}"));
    assertThat(records(open(""))).containsExactly("0 0 0 1/a", "0 1 0 1/a");
  }

  @Test
  void batchesOfEarlierRulesPassOverANameWithSigns() throws IOException {
    write("a.csv", "sale_id,item,Label?\n1,a,1\n");
    SourceContext earlier =
        new SourceContext("j", 1, 100, Sale.class, Set.of("label"), Semantics.V2);
    assertThat(records(SourceReading.open("files:" + folder, earlier)))
        .containsExactly("0 0 0 1/a");
  }

  private void assertRefused(String name, byte[] content, String cause) throws IOException {
    Path file = Files.write(folder.resolve(name), content);
    assertThatThrownBy(() -> open(""))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContainingAll(name, cause);
    Files.delete(file);
  }

  @Test
  void theLongestListOfFilesFitsInAJobsRecord() throws IOException {
    Random random = new Random(1);
    List<PinnedFile> files = new ArrayList<>();
    for (int i = 0; i < Listing.MAX_FILES; i++) {
      String name =
          "day=2027-01-05/part-%05d-%s-c000.csv.gz"
              .formatted(i, new UUID(random.nextLong(), random.nextLong()));
      files.add(
          new PinnedFile(
              name,
              random.nextInt(1 << 30),
              random.nextLong(1L << 41),
              random.nextLong(1L << 32),
              FileLayout.COMMAS));
    }
    FilesPin pin = new FilesPin("/data", 1, ',', files, null);
    assertThat(pin.write().length()).isLessThan(250_000);
    assertThat(FilesPin.read(pin.write())).isEqualTo(pin);
  }

  @Test
  void aStrayDelimiterIsARejectThoughTheLastCellIsEmpty() throws IOException {
    write("a.csv", "sale_id,item,note\n1,tea,\n1,250,jam,paid\n1,251,jam,\n");
    List<String> read = records(open(""));

    assertThat(read.get(1)).contains("4 values for 3 columns");
    assertThat(read.get(2))
        .as("the row with an empty last cell")
        .contains("4 values for 3 columns");
  }

  @Test
  void theLinesOfALongCellAreNoRecords() throws IOException {
    String text = "sale_id,item,note\n1,tea,\"%s\"\n2,jam,\n";
    String line = "9,pasted," + "x".repeat(100_000) + "\n";
    write("a.csv", text.formatted(line.repeat(9)));
    assertThat(recordsAlsoOfAnEarlierPin("?rows_in_cells=true")).hasSize(2);

    write("a.csv", text.formatted(line.repeat(12)));
    assertThat(recordsAlsoOfAnEarlierPin("?rows_in_cells=true"))
        .as("records around a cell of 1.2 MB")
        .hasSize(2);
  }

  @Test
  void rowsMayAllEndInADelimiterThatTheHeaderLacks() throws IOException {
    write("a.csv", "sale_id,item,note\n1,251,jam,,\n2,tea,paid,\n3,jam,,\n");
    List<String> read = recordsAlsoOfAnEarlierPin("?spare_cells=1");

    assertThat(read.get(0)).contains("5 values for 3 columns");
    assertThat(read.subList(1, 3)).noneMatch(each -> each.contains("columns"));
  }

  @Test
  void aStrayQuoteSpoilsOnlyItsLineHoweverFarTheNextOneIs() throws IOException {
    String rows = ("9,tea," + "x".repeat(100_000) + "\n").repeat(12);
    for (String last : List.of("2,jam,\n", "2,\"jam\",\n")) {
      write("a.csv", "sale_id,item,note\n1,tea,\"open\n" + rows + last);
      assertThat(records(open(""))).hasSize(14);
    }
  }

  @Test
  void oneOddRowDoesNotNarrowTheOthers() throws IOException {
    String header = "sale_id,item,note\n";
    String row = "1,tea,paid,\n";
    for (String rows : List.of(row.repeat(20) + "2,jam,\n", row + "\uFEFF" + header + row)) {
      write("a.csv", header + rows);
      assertThat(recordsAlsoOfAnEarlierPin("?spare_cells=1"))
          .isNotEmpty()
          .noneMatch(each -> each.contains("columns"));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"1,250,jam,\n", "1,Smith,Jones,\n", "1,,jam,\n"})
  void strayDelimitersAreNoHabitHoweverManyRowsHaveOne(String row) throws IOException {
    write("a.csv", "sale_id,item,note\n" + row.repeat(98) + "2,tea,\n".repeat(2));
    assertThat(records(open(""))).filteredOn(each -> each.contains("4 values")).hasSize(98);
  }

  @Test
  void oneNarrowRowExcusesNoRowThatLooksSplit() throws IOException {
    write("a.csv", "sale_id,item,note\n" + "1,250,jam,\n1,Smith, Jones,\n".repeat(20) + "2,tea,\n");
    assertThat(records(open(""))).filteredOn(each -> each.contains("4 values")).hasSize(40);
  }

  @Test
  void narrowRowsRejectNoRowThatHasOneReading() throws IOException {
    write("a.csv", "item,sale_id,note\n" + "tea,1,paid,\njam,2,\n".repeat(5));
    assertThat(recordsAlsoOfAnEarlierPin(""))
        .isNotEmpty()
        .noneMatch(each -> each.contains("columns"));

    write("a.csv", "sale_id,item,note\n" + "1,tea,paid,\n".repeat(8) + "2,jam,\n");
    assertThat(recordsAlsoOfAnEarlierPin("?spare_cells=1"))
        .isNotEmpty()
        .noneMatch(each -> each.contains("columns"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"\n", "\r\n", ",\n"})
  void rowsBetweenTwoStrayQuotesDoNotVanishBehindOneReject(String end) throws IOException {
    String rows = ("9,tea," + "x".repeat(1000) + end).repeat(1200);
    write(
        "a.csv", "sale_id,item,note\n" + rows + "1,tea,\"cut off\n" + rows + "2,screen,27\"" + end);
    Source source = open("?spare_cells=3");

    assertThatThrownBy(() -> records(source))
        .isInstanceOf(InputLostException.class)
        .hasMessageContainingAll("a.csv", "at byte " + (18 + rows.length()), "stray");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1,tea,\"cut off\n2,milk,fresh\n3,screen,27\"",
        "1,tea,\"cut off\r\n3,screen,27\"",
        "1,\"tea,cut off\n3,screen 27\",new",
        "1,\"tea, green, loose\",\"cut off\n3,screen,27\"",
        "1,tea,\"cut off\n2,milk,fresh\n3,jam,sweet\n\""
      })
  void norDoAFewRowsVanishInOneCell(String rows) throws IOException {
    write("a.csv", "sale_id,item,note\n" + rows + "\n");

    assertThatThrownBy(() -> records(open("")))
        .hasMessageContainingAll("at byte 18", "stray", "rows_in_cells");
    assertThat(records(open("?rows_in_cells=true"))).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1,tea,\"two\nlines\"",
        "1,\"two\nlines\",paid",
        "1,tea,\"Ann Lee\n12, High St\"",
        "1,tea,\"Ann Lee\n12 Main St, Apt 4\nSpringfield, IL\"",
        "1,tea,\"Hello,\n\nit came late, cold, and spilt.\nYours\nAnn\""
      })
  void ordinaryTextOfSeveralLinesIsOneCell(String row) throws IOException {
    write("a.csv", "sale_id,item,note\n" + row + "\n");
    assertThat(records(open(""))).singleElement().asString().startsWith("0 0 0 1/t");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1,tea,\"cut off\n3,screen 27\"",
        "1,\"cut off\n3,screen,27\"",
        "tx-1a,\"cut off\r\ntx-2b,screen 27\""
      })
  void twoStrayQuotesAreNoticedAlsoIfARowIsCutShort(String rows) throws IOException {
    write("a.csv", "sale_id,item,note\n" + rows + "\n");
    assertThatThrownBy(() -> records(open(""))).hasMessageContaining("stray");
  }

  @Test
  void aFileThatAnUnderscoreMayHideIsRefusedUntilThePatternDecides() throws IOException {
    Files.createDirectories(folder.resolve("_day=2"));
    for (String name : List.of("a.csv", "_9fA.csv", "_day=2/b.csv", "_SUCCESS", "_manifest.json")) {
      write(name, "sale_id,item\n1,a\n");
    }

    assertThatThrownBy(() -> open("")).hasMessageContainingAll("_9fA.csv", "_day=2/b.csv");
    assertThatThrownBy(() -> open("?include=*.csv")).hasMessageContaining("_9fA.csv");
    assertThat(records(open("?include=[!_]*.csv"))).hasSize(1);
    assertThat(records(open("?include={_*,*}.csv"))).hasSize(2);
    assertThat(records(open("?include={_**,**}"))).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"1,Smith,Jones,\n", "1,250,jam,\n"})
  void aSpareCellInEveryRowIsRefusedUntilTheAddressDeclaresIt(String row) throws IOException {
    write("a.csv", "sale_id,item,note\n" + row.repeat(2));

    assertThatThrownBy(() -> open(""))
        .hasMessageContainingAll("a.csv", "two ways", "spare_cells=1");
    assertThat(records(open("?spare_cells=1")))
        .hasSize(2)
        .noneMatch(each -> each.contains("columns"));
  }

  @Test
  void aJobOfAnEarlierReleaseReadsSuchFilesAsItBegan() throws IOException {
    write("a.csv", "sale_id,item,note\n1,tea,paid,\n2,jam,paid,\n3,tea,\"a\n4,jam,b\",\n");
    FilesPin pin =
        FilesPin.read(
            new FilesProvider()
                .pin("files:" + folder + "?spare_cells=1&rows_in_cells=true", CONTEXT));
    String former = new FilesPin(pin.folder(), 9, ',', pin.files(), null).write();

    assertThat(former).startsWith("{\"version\":2,").doesNotContain("spare_cells");
    assertThat(records(new FilesProvider().open(former, CONTEXT)))
        .containsExactly("0 0 0 1/tea", "0 0 1 2/jam", "0 0 2 3/tea");
  }

  @Test
  void aStoredSourceOfVersionThreeStillOpens() throws IOException {
    Files.write(folder.resolve("a.csv"), "sale_id;item\n1;tea\n2;jam\n".getBytes(UTF_8));
    String pinned =
        Files.readString(Path.of("src/test/resources/files-v3.json"))
            .replace("/data", folder.toString());

    assertThat(FilesPin.read(pinned).rules())
        .isEqualTo(new CsvRules(1, true, CsvRules.EmptyRows.SKIP));
    assertThat(records(new FilesProvider().open(pinned, CONTEXT)))
        .containsExactly("0 0 0 1/tea", "1 0 1 2/jam");
  }

  @ParameterizedTest
  @ValueSource(strings = {"_temp_readings", "_logs-2027", "_failure", "_started_1", "_logs_1/b"})
  void aNameThatOnlyBeginsLikeAMarkerIsNotPassedOver(String name) throws IOException {
    Files.createDirectories(folder.resolve("_logs_1"));
    for (String each : List.of("a.csv", name + ".csv", "_committed_42", "_started_42")) {
      write(each, "sale_id,item\n1,a\n");
    }

    assertThatThrownBy(() -> open("")).hasMessageContaining(name);
    assertThat(records(open("?include={_**,**}"))).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "sale_id,item,\"note, if any\"\n%s\n",
        "\uFEFF\"a, b\",sale_id,item\n%s\n",
        "sale_id,\"two\nlines\",item\n%s\n",
        ",\nsale_id,item,note\n%s\n",
        "sale_id,item,note,,\n%s\n",
        "sale_id,item,note\n%s,, ,\r\n"
      })
  void strayQuotesAreNoticedInEveryFormOfHeaderAndRow(String form) throws IOException {
    String header = form.substring(0, form.indexOf("%s"));
    String end = form.substring(header.length() + 2);
    String rows = ("9,8," + "x".repeat(1000) + end).repeat(1200);
    write("a.csv", header + rows + "1,8,\"cut off" + end + rows + "2,8,27\"" + end);
    Source source = open("?spare_cells=3");

    assertThatThrownBy(() -> records(source)).hasMessageContaining("stray");
  }

  @ParameterizedTest
  @ValueSource(strings = {"9,nuts, bolts, 12\",1", "9,12\"", "12\""})
  void andHoweverWideTheLineOfTheSecondIs(String closing) throws IOException {
    String rows = ("9,8," + "x".repeat(1000) + "\n").repeat(1200);
    write("a.csv", "sale_id,item,note\n" + rows + "1,8,\"cut off\n" + rows + closing + "\n");
    Source source = open("");

    assertThatThrownBy(() -> records(source)).hasMessageContaining("stray");
  }

  @ParameterizedTest
  @ValueSource(strings = {"_b.csv.bz2", "_b.txt"})
  void anUnderscoreHidesNoFileOfAnUnknownKind(String name) throws IOException {
    write("a.csv", "sale_id,item,note\n1,2,a\n");
    write(name, "sale_id,item,note\n3,4,b\n");

    assertThatThrownBy(() -> open("")).hasMessageContaining(name);
  }

  @Test
  void aBadValueOfALenientColumnHidesNoStrayDelimiter() throws IOException {
    record Tipped(long amount, @Lenient long tip, String note) {}
    write("a.csv", "amount,tip,note\n" + "80,5,gift\n".repeat(20));
    Decoder<Tipped> decoder =
        SourceReading.open("files:" + folder, SourceReading.context(Tipped.class, 100))
            .decoder(0, Tipped.class);
    byte[] row = "1,250,N/A,".getBytes(UTF_8);

    assertThatThrownBy(() -> decoder.decode(row, 0, row.length))
        .hasMessageContaining("4 values for 3 columns");
  }
}
