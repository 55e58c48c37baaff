package takt.server.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import takt.api.Lenient;
import takt.api.Named;
import takt.api.connector.SourceContext;
import takt.client.Room;
import takt.connectors.format.Format;
import takt.connectors.format.InputField;
import takt.server.http.HttpError;
import takt.testsupport.Fuzzer;

class BodiesTest {
  record Sale(String shopName, int country, double price, boolean paid, List<Long> items) {}

  enum Size {
    BIG
  }

  record Note(String title, @Nullable String text, @Nullable Size size, @Nullable Long isNew) {}

  private static List<InputField> fields(Class<?> type) {
    return InputField.of(new SourceContext("test", 1, 100, type, Set.of()));
  }

  /** What a job makes of a body: its records, or the reasons why it rejects them. */
  private static List<Object> read(boolean csv, Format topic, String body) {
    return read(csv, topic, body, fields(Sale.class), Sale.class);
  }

  private static List<Object> read(
      boolean csv, Format topic, String body, List<InputField> fields, Class<?> type) {
    List<Object> all = new ArrayList<>();
    for (byte[] record : Bodies.split(csv, body.getBytes(UTF_8), topic, fields, Room.UNBOUNDED)) {
      try {
        all.add(topic.decoder(type, Set.of()).decode(record, 0, record.length));
      } catch (IOException e) {
        all.add(e.getMessage().split(":", 2)[0]);
      }
    }
    return all;
  }

  record Remark(@Nullable Long id, @Nullable String text) {}

  @Test
  void jsonWithoutAnyFieldIsRejectedButNotACsvRowWhoseFieldsAreEmpty() {
    List<InputField> fields = fields(Remark.class);

    assertThat(read(false, Format.JSON, "{\"other\":1}", fields, Remark.class))
        .containsExactly("none of the keys 'other' is a field");
    assertThat(read(true, Format.JSON, "other,text\n1,\n", fields, Remark.class))
        .containsExactly(new Remark(null, null));
  }

  @Test
  void aRowWithoutValuesIsRefusedWhereItCouldBeARecord() {
    for (String body : List.of("id,text\n1,a\n,\n2,b", ",\nid,text\n,")) {
      assertThatThrownBy(() -> read(true, Format.JSON, body, fields(Remark.class), Remark.class))
          .hasMessageContainingAll("line 3", "without any value");
    }
  }

  @Test
  void aPointThatMayGroupThousandsIsRefused() {
    String body = "shop_name;country;price;paid;items\na;1;12.000;true;[]\nb;1;0,5;true;[]\n";
    assertThatThrownBy(() -> read(true, Format.JSON, body)).hasMessageContaining("12.000");
  }

  @ParameterizedTest
  @EnumSource(names = {"CSV", "JSON"})
  void csvIsReadAsAFileWouldBe(Format topic) {
    String body =
        "\uFEFFPaid, Shop Name ,note,country,price,items\r\n"
            + "TRUE, caf\u00e9 ,x,040,+.5,\"[1, 2]\"\r\n"
            + "  \r\n"
            + "false,\" a,\nb \",x,-0,12.,[]\r"
            + "false,c,x,12.0,1,[]\n"
            + "false,c,x,1,1,\"[],\"\"paid\"\":true\"\n"
            + ",,,,,\nfalse,c,x,1,,\n";
    assertThat(read(true, topic, body))
        .containsExactly(
            new Sale("caf\u00e9", 40, 0.5, true, List.of(1L, 2L)),
            new Sale(" a,\nb ", 0, 12, false, List.of()),
            "country",
            "items",
            "price");
  }

  @ParameterizedTest
  @EnumSource(names = {"CSV", "JSON"})
  void anEmptyCellIsNullUnlessItIsAStringInQuotesOrOneThatMustBeThere(Format topic) {
    String body = "title,text,size,isNew\n,,,1\n\"\",\"\",\"\",2\na, ,\" BIG\",\n";
    assertThat(read(true, topic, body, fields(Note.class), Note.class))
        .containsExactly(
            new Note("", null, null, 1L),
            new Note("", "", null, 2L),
            new Note("a", null, Size.BIG, null));
  }

  @Test
  void aSpareCellIsRefusedUnlessEveryRowHasIt() {
    String start = "paid,shop name,country,price,items,note\n";
    assertRefused(true, start + "true,a,1,2,[],\ntrue,a,1,250,2,[],\n", "line 3 has 7 values");
    assertThat(read(true, Format.JSON, start + "true,a,1,2,[],x,\n".repeat(2)))
        .hasSize(2)
        .containsOnly(new Sale("a", 1, 2, true, List.of()));
  }

  @Test
  void aFieldThatAnUpgradeAddedGetsItsColumn() {
    record Before(String title) {}
    assertThat(
            read(true, Format.JSON, "title;Is New;text\na;1;b", fields(Before.class), Note.class))
        .containsExactly(new Note("a", "b", null, 1L));
  }

  @Test
  void aColumnThatOnlyResemblesAFieldIsKeptToo() {
    record Paid(long id, @Nullable Long fee) {}
    record Shares(long id, @Named("Fee %") @Nullable Long share) {}
    String body = "id,Fee,Fee %\n1,250,3\n2,,4\n";
    assertThat(read(true, Format.JSON, body, fields(Paid.class), Paid.class))
        .containsExactly(new Paid(1, 250L), new Paid(2, null));
    assertThat(read(true, Format.JSON, body, fields(Paid.class), Shares.class))
        .containsExactly(new Shares(1, 3L), new Shares(2, 4L));
  }

  @Test
  void twoJoinedFilesWithByteOrderMarksAreRefused() {
    String file = "\uFEFF\"title\",text\r\na,b\r\n";
    assertThatThrownBy(() -> read(true, Format.JSON, file + file, fields(Note.class), Note.class))
        .hasMessageContaining("line 3 is the header once more");
  }

  @Test
  void aColumnThatNoFieldReadsKeepsItsText() {
    record Before(long id) {}
    record After(long id, @Nullable String zip, @Nullable Long fee) {}
    String body = "id,zip,fee\n1,01234,25\n2,\"90210\",\n3,N1 9GU,-1\n4,+1e5,0\n5,90210,1\n";
    assertThat(read(true, Format.JSON, body, fields(Before.class), After.class))
        .containsExactly(
            new After(1, "01234", 25L),
            new After(2, "90210", null),
            new After(3, "N1 9GU", -1L),
            new After(4, "+1e5", 0L),
            "zip");
    assertThat(read(true, Format.JSON, "id,fee,fee\n1,2,3", fields(Before.class), After.class))
        .containsExactly("fee");
  }

  @ParameterizedTest
  @EnumSource(names = {"CSV", "JSON"})
  void aBodyWithABrokenQuoteIsRefusedWhole(Format topic) {
    String start = "title,text\r\n\"a\nb\",c\r\n";
    for (String rest :
        List.of(
            "d,\"open\ne,f\ng,h\n",
            "d,\"cut he",
            "d,\"",
            "\"d\"x,e\n",
            "d,\"open\ne,\"f\"\n",
            "d, \"a\"\"")) {
      assertThatThrownBy(() -> read(true, topic, start + rest, fields(Note.class), Note.class))
          .as(rest)
          .hasMessageContainingAll("line 4 is not CSV", "nothing was stored");
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"CSV", "JSON"})
  void textKeepsItsLastCharacterAndMayBeLong(Format topic) {
    record Word(long id, String text) {}
    String longText = "x\n".repeat(1 << 20);
    String body = "id,text\n1,a\u2003\n2,\"" + longText + "\"\n";
    assertThat(read(true, topic, body, fields(Word.class), Word.class))
        .containsExactly(new Word(1, "a\u2003"), new Word(2, longText));
  }

  @Test
  void longNamesCannotMakeASmallBodyHuge() {
    String body = "title," + "n".repeat(1 << 20) + "\n" + "a,1\n".repeat(10_000);
    assertThatThrownBy(() -> read(true, Format.JSON, body, fields(Note.class), Note.class))
        .hasMessageContaining("split the request");
  }

  @Test
  void jsonLinesAreReadAsAFileWouldBe() {
    String line = "{\"shop_name\":\"\u0105\",\"country\":1,\"price\":2,\"paid\":true,\"items\":[]}";
    Sale sale = new Sale("\u0105", 1, 2, true, List.of());
    assertThat(read(false, Format.JSON, "\uFEFF" + line + "\r\n \t\n" + line + "\r{\"cut\n" + line))
        .containsExactly(sale, sale, "not JSON", sale);
    assertThat(read(false, Format.JSON, "{\"cut\n" + line)).containsExactly("not JSON", sale);
  }

  @Test
  void aBodyOfWhichNoRecordCouldBeRightIsRefused() {
    assertRefused(false, "[{\"country\":1},{\"country\":2}]", "one object a line");
    assertRefused(false, "{\n  \"country\": 1\n}\n", "one object a line");
    assertRefused(false, "country,price\n1,2\n", "text/csv");
    assertRefused(true, "1,2\n3,4\n", "header");
    assertRefused(false, "{\0}\0\n\0", "UTF-16");
    assertRefused(true, "country,Country\n1,2\n", "country appears twice");
    assertRefused(true, "country,price\n1,2\n", "no column named shop_name");
    String header = "shop_name,country,paid,items,price,note\n";
    assertRefused(true, header + "a,1,true,[],1,234,x\n", "line 2 has 7 values");
    assertRefused(true, header + "a,1,true,[],12", "line 2 has 5 values");
    assertRefused(true, header, "no record");
  }

  @ParameterizedTest
  @CsvSource({"true, CSV", "true, JSON", "false, JSON"})
  @Timeout(600)
  void aMangledBodyIsSplitOrRefused(boolean csv, Format topic) {
    String body =
        csv
            ? "\uFEFFpaid;Shop Name;country;price;items\r\ntrue;\"a;\n\"\"b\";40;1.5;[1]\r\n"
            : "{\"paid\":true,\"shop_name\":\"é\",\"country\":1,\"price\":1,\"items\":[]}\n";
    List<InputField> fields = fields(Sale.class);
    Fuzzer fuzzer = new Fuzzer(Fuzzer.TEXT, 1 << 20, HttpError.class);
    Fuzzer.Decoder split =
        bytes -> assertThat(Bodies.split(csv, bytes, topic, fields, Room.UNBOUNDED)).isNotEmpty();
    assertThat(fuzzer.refusals(body.getBytes(UTF_8), Fuzzer.ROUNDS, split)).isPositive();
  }

  @Test
  void aBadValueOfALenientColumnHidesNoStrayDelimiter() {
    record Tipped(long amount, @Lenient long tip, @Nullable String note) {}
    String body = "amount,tip,note\n80,5,gift\n1,250,N/A,\n";

    assertThatThrownBy(() -> read(true, Format.JSON, body, fields(Tipped.class), Tipped.class))
        .hasMessageContaining("line 3 has 4 values");
  }

  private static void assertRefused(boolean csv, String body, String why) {
    assertThatThrownBy(() -> read(csv, Format.JSON, body)).hasMessageContaining(why);
  }

  private static Room noting(long[] nowAndPeak) {
    return bytes -> {
      nowAndPeak[0] += bytes;
      nowAndPeak[1] = Math.max(nowAndPeak[0], nowAndPeak[1]);
    };
  }

  private static long peakReservedFor(boolean csv, String body) {
    long[] nowAndPeak = {0, 0};
    Room room = noting(nowAndPeak);
    List<byte[]> records =
        Bodies.split(csv, body.getBytes(UTF_8), Format.JSON, fields(Note.class), room);
    assertThat(nowAndPeak[0]).isGreaterThan(records.stream().mapToLong(each -> each.length).sum());
    return nowAndPeak[1];
  }

  @Test
  void whatABodyGrowsIntoIsReserved() {
    String header = "title,text,size,isNew,";
    assertThat(peakReservedFor(false, "{\"title\":\"a\"}\n".repeat(1000))).isLessThan(500_000);
    assertThat(peakReservedFor(true, header + "x".repeat(5000) + "\na,,,,1".repeat(1000)))
        .isBetween(5_000_000L, 6_000_000L);
  }

  @Test
  void soIsARowOfManyCellsBeforeItIsSplit() {
    long[] nowAndPeak = {0, 0};
    String body = "title,text,size,isNew,x" + ("\na" + ",".repeat(100_000)).repeat(2);

    assertThatThrownBy(
            () ->
                Bodies.split(
                    true,
                    body.getBytes(UTF_8),
                    Format.JSON,
                    fields(Note.class),
                    noting(nowAndPeak)))
        .hasMessageContaining("100001 values for 5 columns");
    assertThat(nowAndPeak[1]).isGreaterThan(5_000_000);
  }

  private static List<byte[]> notes(String csv) {
    return Bodies.split(true, csv.getBytes(UTF_8), Format.JSON, fields(Note.class), Room.UNBOUNDED);
  }

  @Test
  void rowsThatAllEndWithADelimiterNeedAHeaderThatDoes() {
    String rows = "\nSmith,Jones,".repeat(3);
    assertThatThrownBy(() -> notes("title,text" + rows))
        .hasMessageContaining("end the header with one too");
    assertThat(notes("title,text," + rows)).hasSize(3);
  }

  @Test
  void rowsBetweenTwoStrayQuotesAreRefused() {
    assertThatThrownBy(() -> notes("title,text\na,\"cut off\nb,27\""))
        .hasMessageContaining("line 2 is a row with a quote");
  }
}
