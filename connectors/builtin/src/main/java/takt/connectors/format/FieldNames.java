package takt.connectors.format;

import java.text.Normalizer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import takt.api.connector.Semantics;
import takt.api.migrations.Rule;

/**
 * Finds the field that a column's name or a JSON key stands for. Letter case and the marks between
 * words make no difference, unless the field's name is exact. Thread-safe.
 */
public final class FieldNames {
  public static final int NONE = -1;

  /** A leading underscore stays, since {@code _id} and {@code id} often stand side by side. */
  private static final Pattern WORD_BREAKS =
      Pattern.compile("[\\s\\p{Cf}]+|(?<=[^\\s_.-])[\\s_.-]+");

  /** A remark in brackets, or any character that is no letter, digit or leading underscore. */
  private static final Pattern SIGNS =
      Pattern.compile("\\([^()]*+\\)|\\[[^\\[\\]]*+]|[^\\p{L}\\p{M}\\p{N}_]");

  static final int MAX_COLUMNS_SHOWN = 12;

  /** Names beyond these bounds are folded anew each time. */
  private static final int MAX_REMEMBERED = 1024;

  private static final int MAX_REMEMBERED_CHARS = 100;

  /** The field that a name resembles, and whether only their signs tell them apart. */
  private record Match(int field, boolean signsDiffer) {}

  private final List<InputField> fields;
  private final Map<String, Integer> byName = new HashMap<>();
  private final Map<String, Integer> byFoldedName = new HashMap<>();
  private final Map<String, Integer> optionalByBareName = new HashMap<>();
  private final Set<Integer> hashes = new HashSet<>();
  private final Map<String, Match> remembered = new ConcurrentHashMap<>();

  public FieldNames(List<InputField> fields) {
    this(fields, Semantics.LATEST);
  }

  public FieldNames(List<InputField> fields, Semantics semantics) {
    this.fields = fields;
    for (int i = 0; i < fields.size(); i++) {
      byName.put(fields.get(i).name(), i);
      hashes.add(hashOfLetters(fold(fields.get(i).name())));
      byFoldedName.putIfAbsent(fold(fields.get(i).name()), i);
      if (Rule.MISSPELT_OPTIONALS_ARE_FOUND.holdsIn(semantics)
          && fields.get(i).mayBeAbsent()
          && !fields.get(i).exact()) {
        String bare = bare(fold(fields.get(i).name()));
        optionalByBareName.putIfAbsent(bare, i);
        // An underscore may be there only to avoid a keyword of Java, as in _default.
        if (semantics.isStrict() && bare.startsWith("_")) {
          optionalByBareName.putIfAbsent(bare.substring(1), i);
        }
      }
    }
  }

  /**
   * Lets a field whose name has lost its leading underscore read the name with it, if the input has
   * that. To be called before any look-up.
   */
  void preferUnderscored(int field) {
    if (!fields.get(field).exact()) {
      byFoldedName.putIfAbsent("_" + fold(fields.get(field).name()), field);
    }
  }

  /** Of two names that a field takes, whether the first is read and the second passed over. */
  static boolean outranks(String name, String other) {
    return fold(name).length() > fold(other).length();
  }

  /** What all spellings of a name have in common. */
  static String fold(String name) {
    String composed = Normalizer.normalize(name, Normalizer.Form.NFKC);
    return WORD_BREAKS.matcher(composed).replaceAll("").toLowerCase(Locale.ROOT);
  }

  private static String bare(String folded) {
    return SIGNS.matcher(folded).replaceAll("");
  }

  List<InputField> fields() {
    return fields;
  }

  /**
   * The field that the name is a spelling of, be it one that the field does not take. An optional
   * field is also resembled by its name with signs, as {@code fee} is by {@code Fee %}, since it
   * would otherwise read as zero without a word.
   */
  public int resembledBy(String name) {
    return match(name).field;
  }

  /** Rules out most other names, far more quickly than {@link #resembledBy} does a new one. */
  boolean mayResemble(String name) {
    for (int i = 0; i < name.length(); i++) {
      char next = name.charAt(i);
      if (next > Byte.MAX_VALUE || next == '(' || next == '[') {
        return true;
      }
    }
    return hashes.contains(hashOfLetters(name));
  }

  /** Is the same for all ASCII spellings of a name, as it takes only letters and digits. */
  private static int hashOfLetters(String name) {
    int hash = 0;
    for (int i = 0; i < name.length(); i++) {
      char next = name.charAt(i);
      int lower = next | 0x20;
      if ((lower >= 'a' && lower <= 'z') || (next >= '0' && next <= '9')) {
        hash = 31 * hash + lower;
      }
    }
    return hash;
  }

  private Match match(String name) {
    Match known = remembered.get(name);
    if (known != null) {
      return known;
    }
    Match match = lookUp(name);
    if (remembered.size() < MAX_REMEMBERED && name.length() <= MAX_REMEMBERED_CHARS) {
      remembered.put(name, match);
    }
    return match;
  }

  private Match lookUp(String name) {
    String folded = fold(name);
    int field = byName.getOrDefault(name, byFoldedName.getOrDefault(folded, NONE));
    return field != NONE || optionalByBareName.isEmpty()
        ? new Match(field, false)
        : new Match(optionalByBareName.getOrDefault(bare(folded), NONE), true);
  }

  /** Whether a field reads a name that resembles its own. */
  boolean takes(int field, String name) {
    InputField its = fields.get(field);
    return its.name().equals(name) || (!its.exact() && !match(name).signsDiffer);
  }

  /** The field that reads this name, or {@link #NONE}. */
  int takerOf(String name) {
    int field = resembledBy(name);
    return field != NONE && takes(field, name) ? field : NONE;
  }

  /** For a field that has no value, although a name that it does not take resembles it. */
  DecodeException misspelled(int field, String name) {
    if (!fields.get(field).exact()) {
      return new DecodeException(
          "%s may or may not be the field %s; give that component its input's exact name with @Named"
              .formatted(DecodeException.quoted(name), fields.get(field).name()));
    }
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
      int field = takerOf(name);
      if (field == NONE) {
        continue;
      }
      String rival = columnOf[field] == NONE ? null : header.get(columnOf[field]);
      if (rival == null || outranks(name, rival)) {
        columnOf[field] = column;
      } else if (!outranks(rival, name)) {
        throw new DecodeException(
            "the column %s appears twice, as %s"
                .formatted(fields.get(field).name(), shown(List.of(rival, name))));
      }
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

  static String shown(List<String> names) {
    List<String> first =
        names.stream().limit(MAX_COLUMNS_SHOWN).map(DecodeException::quoted).toList();
    return String.join(", ", first) + (names.size() > first.size() ? ", ..." : "");
  }
}
