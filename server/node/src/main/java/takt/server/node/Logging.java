package takt.server.node;

import ch.qos.logback.classic.AsyncAppender;
import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.IThrowableProxy;
import ch.qos.logback.classic.spi.StackTraceElementProxy;
import ch.qos.logback.classic.spi.ThrowableProxyUtil;
import ch.qos.logback.classic.turbo.TurboFilter;
import ch.qos.logback.core.Appender;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.LayoutBase;
import ch.qos.logback.core.OutputStreamAppender;
import ch.qos.logback.core.encoder.LayoutWrappingEncoder;
import ch.qos.logback.core.rolling.FixedWindowRollingPolicy;
import ch.qos.logback.core.rolling.RollingFileAppender;
import ch.qos.logback.core.rolling.SizeBasedTriggeringPolicy;
import ch.qos.logback.core.spi.ContextAwareBase;
import ch.qos.logback.core.spi.FilterReply;
import ch.qos.logback.core.util.FileSize;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import org.slf4j.Marker;
import takt.platform.RealWorld;
import takt.platform.Restart;
import takt.runtime.exec.RecordText;
import takt.server.rehearsal.Rehearsal;

/**
 * Sets logging up, in code because that starts faster than XML. A command warns on stderr, and a
 * node keeps a log in its folder. {@code -Dtakt.log=debug} changes the level of Takt's own lines.
 */
public final class Logging extends ContextAwareBase implements Configurator {
  public static final String FILE = "node.log";

  private static final long FILE_BYTES = 8 << 20;
  private static final int OLDER_FILES = 2;

  @Override
  public ExecutionStatus configure(LoggerContext context) {
    levels(context, Level.WARN);
    context.getLogger(Logger.ROOT_LOGGER_NAME).addAppender(stderr(context));
    return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
  }

  /**
   * Turns to a node's log. Lines are written beside the work, and dropped if the disk cannot keep
   * up.
   *
   * @param detached whether stderr should get only the reason why the node stopped
   */
  public static void forNode(Role role, Path dir, boolean detached) {
    LoggerContext context = (LoggerContext) LoggerFactory.getILoggerFactory();
    context.reset();
    levels(context, Level.INFO);
    if (role == Role.KAFKA) {
      context.getLogger("org.apache.kafka").setLevel(Level.WARN);
      // It reports as an error each index that the broker has left for it to make anew.
      context.getLogger("org.apache.kafka.storage.internals.log.LogLoader").setLevel(Level.OFF);
    } else if (role == Role.METASTORE) {
      context.getLogger("org.apache.zookeeper").setLevel(Level.ERROR);
      context.getLogger("org.apache.zookeeper.server.persistence").setLevel(Level.WARN);
      context.getLogger("org.apache.zookeeper.ClientCnxn").setLevel(Level.OFF);
    }
    Logger root = context.getLogger(Logger.ROOT_LOGGER_NAME);
    root.addAppender(beside(context, file(context, dir)));
    if (detached) {
      context.getLogger(RealWorld.class).addAppender(stderr(context));
    } else {
      root.addAppender(beside(context, stderr(context)));
    }
  }

  /** The client libraries report each retry. Takt says itself what came of them. */
  private static void levels(LoggerContext context, Level own) {
    context.addTurboFilter(new WithoutRehearsal());
    context.getLogger(Logger.ROOT_LOGGER_NAME).setLevel(Level.WARN);
    // -Dtakt.log=debug gains the detail to trace a fault. Off because those lines would crowd out
    // the ones that an operator needs; their cost was not measured. Turn it on to reproduce a
    // stall. No journal entry covers it.
    context.getLogger("takt").setLevel(Level.toLevel(System.getProperty("takt.log"), own));
    context.getLogger("org.apache.zookeeper").setLevel(Level.OFF);
    context.getLogger("org.apache.kafka").setLevel(Level.ERROR);
  }

  private static Appender<ILoggingEvent> stderr(LoggerContext context) {
    ConsoleAppender<ILoggingEvent> console = new ConsoleAppender<>();
    console.setTarget("System.err");
    return started(context, console);
  }

  private static Appender<ILoggingEvent> file(LoggerContext context, Path dir) {
    RollingFileAppender<ILoggingEvent> file = new RollingFileAppender<>();
    file.setContext(context);
    file.setFile(dir.resolve(FILE).toString());
    FixedWindowRollingPolicy older = new FixedWindowRollingPolicy();
    older.setContext(context);
    older.setParent(file);
    String plain = dir.resolve(FILE).toString().replace("%", "\\%").replace("(", "\\(");
    older.setFileNamePattern(plain + ".%i");
    older.setMaxIndex(OLDER_FILES);
    older.start();
    SizeBasedTriggeringPolicy<ILoggingEvent> full = new SizeBasedTriggeringPolicy<>();
    full.setMaxFileSize(new FileSize(FILE_BYTES));
    full.start();
    file.setRollingPolicy(older);
    file.setTriggeringPolicy(full);
    return started(context, file);
  }

  private static Appender<ILoggingEvent> started(
      LoggerContext context, OutputStreamAppender<ILoggingEvent> appender) {
    LayoutWrappingEncoder<ILoggingEvent> encoder = new LayoutWrappingEncoder<>();
    encoder.setLayout(new Lines());
    encoder.setCharset(StandardCharsets.UTF_8);
    appender.setContext(context);
    appender.setEncoder(encoder);
    appender.start();
    return appender;
  }

  private static Appender<ILoggingEvent> beside(LoggerContext context, Appender<ILoggingEvent> to) {
    AsyncAppender queue = new AsyncAppender();
    queue.setContext(context);
    queue.setQueueSize(4096);
    queue.setNeverBlock(true);
    queue.addAppender(to);
    queue.start();
    return queue;
  }

  /** A rehearsal loses workers on purpose. Only why it ends the whole process is told. */
  private static final class WithoutRehearsal extends TurboFilter {
    private static final Set<String> OF_ENDS =
        Set.of(RealWorld.class.getName(), Restart.class.getName());

    @Override
    public FilterReply decide(
        Marker marker,
        Logger logger,
        Level level,
        String format,
        Object[] values,
        Throwable cause) {
      return Rehearsal.isPlaying() && !OF_ENDS.contains(logger.getName())
          ? FilterReply.DENY
          : FilterReply.NEUTRAL;
    }
  }

  /**
   * One line for each event, whatever text a user got into it. Only Takt's own events get a stack
   * trace: ZooKeeper and Kafka give one for every lost connection. All lines pass here, so this is
   * where {@linkplain RecordText records' contents} are taken out.
   */
  static final class Lines extends LayoutBase<ILoggingEvent> {
    private static final Pattern CONTROL = Pattern.compile("\\p{Cntrl}+");
    private static final DateTimeFormatter TIME =
        DateTimeFormatter.ofPattern("yyyy-MM-dd'T'HH:mm:ss.SSSX").withZone(ZoneOffset.UTC);

    @Override
    public String doLayout(ILoggingEvent event) {
      String logger = event.getLoggerName();
      IThrowableProxy cause = event.getThrowableProxy();
      boolean own = logger.startsWith("takt");
      String brief =
          cause == null || own ? "" : " (" + cause.getClassName() + ": " + cause.getMessage() + ")";
      String message = event.getFormattedMessage() + brief;
      return "%s %-5s %s: %s%n%s"
          .formatted(
              TIME.format(Instant.ofEpochMilli(event.getTimeStamp())),
              event.getLevel(),
              logger.substring(logger.lastIndexOf('.') + 1),
              CONTROL.matcher(RecordText.removedFrom(message)).replaceAll(" "),
              own ? traceOf(cause, message) : "");
    }

    /** What a job's code has thrown on a record may quote it in any of its messages. */
    private static String traceOf(@Nullable IThrowableProxy thrown, String message) {
      String whole = ThrowableProxyUtil.asString(thrown);
      if (!RecordText.isIn(message) && !RecordText.isIn(whole)) {
        return whole;
      }
      StringBuilder calls = new StringBuilder();
      for (IThrowableProxy one = thrown; one != null; one = one.getCause()) {
        calls.append(calls.length() == 0 ? "" : "Caused by: ").append(one.getClassName());
        for (StackTraceElementProxy call : one.getStackTraceElementProxyArray()) {
          calls.append(System.lineSeparator()).append('\t').append(call);
        }
        calls.append(System.lineSeparator());
      }
      return calls.toString();
    }
  }
}
