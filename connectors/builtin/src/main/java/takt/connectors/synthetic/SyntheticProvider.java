package takt.connectors.synthetic;

import java.io.IOException;
import java.util.List;
import takt.api.connector.Source;
import takt.api.connector.SourceContext;
import takt.api.connector.SourceProvider;
import takt.connectors.PathAddress;
import takt.connectors.Pins;
import takt.connectors.format.Format;

/**
 * Serves {@code synthetic:PROFILE.json?paced=false}. The file is read once, at submit. The JSON
 * itself may stand in place of the path.
 */
public final class SyntheticProvider implements SourceProvider {
  /** Covers the pinned form, the profile's defaults and every byte of the log. */
  private static final int VERSION = 1;

  record Pin(boolean paced, String profile) {}

  @Override
  public String scheme() {
    return "synthetic";
  }

  @Override
  public String pin(String address, SourceContext context) throws IOException {
    PathAddress parsed = PathAddress.parse(address, List.of("paced"));
    String paced = parsed.options().getOrDefault("paced", "true");
    if (!paced.equals("true") && !paced.equals("false")) {
      throw new IllegalArgumentException("paced is '" + paced + "', but must be true or false");
    }
    Profile profile =
        parsed.target().startsWith("{")
            ? Profile.parse(parsed.target())
            : Profile.read(parsed.path());
    if (Format.binarySizeBytes(context.recordType()).orElse(-1) != SyntheticLog.RECORD_BYTES) {
      throw new IllegalArgumentException(
          "the synthetic log cannot be read as "
              + context.recordType().getName()
              + ": use a record of (long txnId, long timeMs, long card, long merchant,"
              + " long amountCents, int mcc, short country, byte channel, byte label)");
    }
    return pin(profile, paced.equals("true"));
  }

  /** The pinned form of a profile that is in no file. */
  public static String pin(Profile profile, boolean paced) throws IOException {
    return Pins.write(VERSION, new Pin(paced, profile.json()));
  }

  @Override
  public Source open(String pinned, SourceContext context) throws IOException {
    Pin pin = Pins.read(pinned, VERSION, Pin.class);
    SyntheticLog log = new SyntheticLog(Profile.parse(pin.profile()));
    return new SyntheticSource(log, pin.paced(), context);
  }
}
