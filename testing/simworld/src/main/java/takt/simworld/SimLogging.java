package takt.simworld;

import org.jspecify.annotations.Nullable;
import org.slf4j.ILoggerFactory;
import org.slf4j.IMarkerFactory;
import org.slf4j.Marker;
import org.slf4j.event.Level;
import org.slf4j.helpers.BasicMarkerFactory;
import org.slf4j.helpers.LegacyAbstractLogger;
import org.slf4j.helpers.MessageFormatter;
import org.slf4j.helpers.NOPMDCAdapter;
import org.slf4j.spi.MDCAdapter;
import org.slf4j.spi.SLF4JServiceProvider;

/** Sends what Takt's code logs to the log of the simulation that runs it. */
public final class SimLogging implements SLF4JServiceProvider {
  @Override
  public ILoggerFactory getLoggerFactory() {
    return SimLogger::new;
  }

  @Override
  public IMarkerFactory getMarkerFactory() {
    return new BasicMarkerFactory();
  }

  @Override
  public MDCAdapter getMDCAdapter() {
    return new NOPMDCAdapter();
  }

  @Override
  public String getRequestedApiVersion() {
    return "2.0.99";
  }

  @Override
  public void initialize() {}

  private static final class SimLogger extends LegacyAbstractLogger {
    private static final long serialVersionUID = 1;

    private final boolean ours;

    SimLogger(String name) {
      this.name = name.substring(name.lastIndexOf('.') + 1);
      ours = name.startsWith("takt.");
    }

    @Override
    public boolean isTraceEnabled() {
      Simulation sim = Simulation.running();
      return isErrorEnabled() && sim != null && sim.traces();
    }

    @Override
    public boolean isDebugEnabled() {
      return isErrorEnabled();
    }

    @Override
    public boolean isInfoEnabled() {
      return isErrorEnabled();
    }

    @Override
    public boolean isWarnEnabled() {
      return isErrorEnabled();
    }

    @Override
    public boolean isErrorEnabled() {
      Simulation sim = Simulation.running();
      return ours && sim != null && sim.logs();
    }

    @Override
    protected @Nullable String getFullyQualifiedCallerName() {
      return null;
    }

    @Override
    protected void handleNormalizedLoggingCall(
        Level level, Marker marker, String pattern, Object[] values, @Nullable Throwable cause) {
      Simulation sim = Simulation.running();
      if (sim != null) {
        String text = MessageFormatter.basicArrayFormat(pattern, values);
        sim.log(level + " " + name + ": " + text + (cause == null ? "" : " (" + cause + ")"));
      }
    }
  }
}
