package takt.cli.jobs;

import java.io.IOException;
import java.util.function.Consumer;
import takt.client.ExportFolder;
import takt.client.Exporter;
import takt.client.TaktClient;
import takt.connectors.LocalPaths;
import takt.engine.job.Export;
import takt.s3.S3Address;
import takt.server.job.ConnectorFacts;

/** A folder or {@code s3://BUCKET/PREFIX}, as a command's option names it. */
record ExportPlace(String text) {
  ExportFolder open() throws IOException {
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
