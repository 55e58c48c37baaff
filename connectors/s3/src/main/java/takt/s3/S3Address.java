package takt.s3;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * {@code s3://BUCKET/PREFIX}. Nothing of the AWS SDK is loaded until one is opened.
 *
 * @param prefix without a slash at either end; may be empty
 */
public record S3Address(String bucket, String prefix) {
  private static final String SCHEME = "s3://";

  /** A prefix has those characters that S3 calls safe, and the equals sign. */
  private static final Pattern FORM =
      Pattern.compile(SCHEME + "([a-z0-9][a-z0-9.-]{1,61}[a-z0-9])(?:/([\\w!.*'()=/-]{0,900}))?");

  /** Whether a text is meant as an address of some store, and not as a folder. */
  public static boolean isMeant(String text) {
    return text.matches("(?is)(s3:|[a-z][a-z0-9+]+://).*");
  }

  /** Throws {@link IllegalArgumentException}, without the text, which may hold a password. */
  public static S3Address parse(String text) {
    Matcher parts = FORM.matcher(text.replaceFirst("/$", ""));
    String prefix = parts.matches() ? parts.group(2) : "";
    if (prefix != null
        && Stream.of(prefix.split("/", -1)).anyMatch(part -> part.matches("\\.{0,2}"))) {
      throw new IllegalArgumentException(
          "give an object store's address as s3://BUCKET/PREFIX, with a prefix of letters, digits and !_.*'()=- between single slashes;"
              + " the endpoint and the login come from the environment, as in AWS_ENDPOINT_URL");
    }
    return new S3Address(parts.group(1), requireNonNullElse(prefix, ""));
  }

  /** With the SDK's usual settings. Does not wait for the store. */
  public Bucket open() throws IOException {
    return Bucket.withUsualSettings(this);
  }

  String keyOf(String name) {
    return prefix.isEmpty() ? name : prefix + "/" + name;
  }

  @Override
  public String toString() {
    return SCHEME + bucket + (prefix.isEmpty() ? "" : "/" + prefix);
  }
}
