package takt.cli.jobs;

import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import takt.client.ExportFolder;
import takt.client.Exporter;
import takt.client.TaktClient;
import takt.connectors.LocalPaths;
import takt.engine.job.Export;
import takt.engine.job.TentativeChange;
import takt.s3.S3Address;
import takt.server.job.ConnectorFacts;

/** A folder or {@code s3://BUCKET/PREFIX}, as a command's option names it. */
record ExportPlace(String text) {
  private static final int LOOKS = 20;
  private static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

  /** A job that runs has its archive marked for a moment in each change, so this waits that out. */
  ExportFolder open() throws IOException {
    ExportFolder found = openOnce();
    for (int looks = 1;
        looks < LOOKS && S3Address.isMeant(text) && TentativeChange.isInDoubt(found.export());
        looks++) {
      LockSupport.parkNanos(PAUSE_NANOS);
      found = ExportFolder.open(found.store());
    }
    return found;
  }

  private ExportFolder openOnce() throws IOException {
    return S3Address.isMeant(text)
        ? ExportFolder.open(S3Address.parse(text).open())
        : ExportFolder.open(LocalPaths.of(text));
  }

  Export write(TaktClient client, String job, Consumer<String> notices) throws IOException {
    Exporter.Connectors connectors = ConnectorFacts.beside(client);
    return S3Address.isMeant(text)
        ? Exporter.export(client, job, S3Address.parse(text).open(), connectors, notices)
        : Exporter.export(client, job, LocalPaths.of(text), connectors, notices);
  }
}
