package takt.commands;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.util.concurrent.Callable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** A command with a result. The result goes to stdout, and progress to stderr. */
@SuppressWarnings("NullAway.Init") // picocli sets the field.
public abstract class Subcommand implements Callable<Integer> {
  /** The command that all others stand under. */
  public interface Root {
    /** For results. Unlike {@link System#out}, it does not hide a full disk or a closed pipe. */
    OutputStream stdout();
  }

  @Spec private CommandSpec spec;

  protected final OutputStream stdout() {
    return ((Root) spec.root().userObject()).stdout();
  }

  /** Writes part of the result as it is. */
  protected final void write(String text) throws IOException {
    stdout().write(text.getBytes(UTF_8));
  }

  /** Writes a line of the result. */
  protected final void print(String line) throws IOException {
    write(line + "\n");
  }

  /** Writes a line of progress. */
  protected final void tell(String line) {
    spec.commandLine().getErr().println(line);
    spec.commandLine().getErr().flush();
  }

  protected final ParameterException misuse(String message) {
    return new ParameterException(spec.commandLine(), message);
  }
}
