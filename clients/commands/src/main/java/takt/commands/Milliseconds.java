package takt.commands;

import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads a span of time such as {@code 100ms} or {@code 7d}. */
public final class Milliseconds implements ITypeConverter<Long> {
  private static final Pattern FORM = Pattern.compile("([0-9]{1,11})(ms|s|m|h|d)");
  private static final Map<String, Long> UNITS =
      Map.of("ms", 1L, "s", 1000L, "m", 60_000L, "h", 3_600_000L, "d", 86_400_000L);

  @Override
  public Long convert(String text) {
    Matcher parts = FORM.matcher(text);
    if (!parts.matches()) {
      throw new TypeConversionException(
          "'"
              + text
              + "' is not a span of time; write a whole number and ms, s, m, h or d, as in 100ms");
    }
    return Long.parseLong(parts.group(1)) * Objects.requireNonNull(UNITS.get(parts.group(2)));
  }
}
