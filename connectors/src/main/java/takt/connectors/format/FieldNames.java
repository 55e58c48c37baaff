package takt.connectors.format;

import java.text.Normalizer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;

/**
 * Finds the field that a column's name or a JSON key stands for. Letter case and the marks between
 * words make no difference, unless the field's name is exact. Thread-safe.
 */
public final class FieldNames {
  public static final int NONE = -1;

  /** A leading underscore stays, since {@code _id} and {@code id} often stand side by side. */
  private static final Pattern WORD_BREAKS =
      Pattern.compile("[\\s\\p{Cf}]+|(?<=[^\\s_.-])[\\s_.-]+");

  private static final int MAX_COLUMNS_SHOWN = 12;

  /** Names beyond these bounds are folded anew each time. */
  private static final int MAX_REMEMBERED = 1024;

  private static final int MAX_REMEMBERED_CHARS = 100;

  private final List<InputField> fields;
  private final Map<String, Integer> byName = new HashMap<>();
  private final Map<String, Integer> byFoldedName = new HashMap<>();
  private final Map<String, Integer> remembered = new ConcurrentHashMap<>();

  public FieldNames(List<InputField> fields) {
    this.fields = fields;
    for (int i = 0; i < fields.size(); i++) {
      byName.put(fields.get(i).name(), i);
      byFoldedName.putIfAbsent(fold(fields.get(i).name()), i);
    }
  }

  /** What all spellings of a name have in common. */
  static String fold(String name) {
    String composed = Normalizer.normalize(name, Normalizer.Form.NFKC);
    return WORD_BREAKS.matcher(composed).replaceAll("").toLowerCase(Locale.ROOT);
  }

  List<InputField> fields() {
    return fields;
  }

  /** The field that the name is a spelling of, be it one that the field does not take. */
  public int resembledBy(String name) {
    Integer known = remembered.get(name);
    if (known != null) {
      return known;
    }
    int field = byName.getOrDefault(name, byFoldedName.getOrDefault(fold(name), NONE));
    if (remembered.size() < MAX_REMEMBERED && name.length() <= MAX_REMEMBERED_CHARS) {
      remembered.put(name, field);
    }
    return field;
  }

  /** Whether a field reads a name that resembles its own. */
  boolean takes(int field, String name) {
    return !fields.get(field).exact() || fields.get(field).name().equals(name);
  }

  /** For a field that has no value, although a name resembles its exact one. */
  DecodeException misspelled(int field, String name) {
    return new DecodeException(
        "%s must be spelled exactly %s"
            .formatted(
                DecodeException.quoted(name), DecodeException.quoted(fields.get(field).name())));
  }

  /**
   * The column of each field, or {@link #NONE}.
   *
   * @throws DecodeException if the header lacks a needed column, or has two for one field
   */
  public int[] columns(List<String> header) throws DecodeException {
    int[] columnOf = new int[fields.size()];
    Arrays.fill(columnOf, NONE);
    for (int column = 0; column < header.size(); column++) {
      String name = header.get(column);
      int field = resembledBy(name);
      if (field == NONE || !takes(field, name)) {
        continue;
      }
      if (columnOf[field] != NONE) {
        throw new DecodeException(
            "the column %s appears twice, as %s"
                .formatted(
                    fields.get(field).name(), shown(List.of(header.get(columnOf[field]), name))));
      }
      columnOf[field] = column;
    }
    for (String name : header) {
      int field = resembledBy(name);
      if (field != NONE && columnOf[field] == NONE) {
        throw misspelled(field, name);
      }
    }
    requireColumns(columnOf, header);
    return columnOf;
  }

  /** A first line that names no field at all is no header, even if every field is optional. */
  private void requireColumns(int[] columnOf, List<String> header) throws DecodeException {
    boolean noneFound = Arrays.stream(columnOf).allMatch(column -> column == NONE);
    boolean noneRequired = fields.stream().noneMatch(InputField::mustBePresent);
    List<String> missing = new ArrayList<>();
    for (int i = 0; i < columnOf.length; i++) {
      if (columnOf[i] == NONE && (fields.get(i).mustBePresent() || (noneFound && noneRequired))) {
        missing.add(fields.get(i).name());
      }
    }
    if (!missing.isEmpty()) {
      throw new DecodeException(
          "no column named " + String.join(", ", missing) + " among " + shown(header));
    }
  }

  /** How many cells a whole row has: a spreadsheet may add columns without a name at the end. */
  public static int namedWidth(List<String> header) {
    int width = header.size();
    while (width > 0 && header.get(width - 1).isEmpty()) {
      width--;
    }
    return width;
  }

  private static String shown(List<String> names) {
    List<String> first =
        names.stream().limit(MAX_COLUMNS_SHOWN).map(DecodeException::quoted).toList();
    return String.join(", ", first) + (names.size() > first.size() ? ", ..." : "");
  }
}
