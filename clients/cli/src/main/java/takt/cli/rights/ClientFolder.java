package takt.cli.rights;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import takt.platform.ClientCertificate;
import takt.platform.PrivateFiles;

/** The files that are handed to a client. */
final class ClientFolder {
  private final Path folder;

  /** Refuses a folder with files in it: they could be a node's, or another client's. */
  ClientFolder(Path named) throws IOException {
    folder = named.toAbsolutePath().normalize();
    if (Files.exists(folder) && !Files.isDirectory(folder)) {
      throw new IOException(folder + " is a file; give --dir a new folder");
    }
    try (Stream<Path> files = Files.list(PrivateFiles.createFolder(folder))) {
      if (files.findAny().isPresent()) {
        throw new IOException(folder + " is not empty; give --dir a new folder");
      }
    }
  }

  void write(ClientCertificate certificate, String bootstrap) throws IOException {
    Path authority = folder.resolve("ca.pem");
    Path identity = folder.resolve("client.pem");
    PrivateFiles.write(authority, certificate.authority());
    PrivateFiles.write(identity, certificate.key() + certificate.chain());
    PrivateFiles.write(
        folder.resolve("java.properties"),
        """
        bootstrap.servers=%s
        security.protocol=SSL
        ssl.endpoint.identification.algorithm=
        ssl.truststore.type=PEM
        ssl.truststore.certificates=%s
        ssl.keystore.type=PEM
        ssl.keystore.certificate.chain=%s
        ssl.keystore.key=%s
        """
            .formatted(
                bootstrap,
                inOneLine(certificate.authority()),
                inOneLine(certificate.chain()),
                inOneLine(certificate.key())));
    PrivateFiles.write(
        folder.resolve("librdkafka.properties"),
        """
        bootstrap.servers=%s
        security.protocol=ssl
        ssl.endpoint.identification.algorithm=none
        ssl.ca.location=%s
        ssl.certificate.location=%s
        ssl.key.location=%s
        socket.nagle.disable=true
        """
            .formatted(bootstrap, authority, identity, identity));
  }

  private static String inOneLine(String pem) {
    return String.join("\\n", pem.lines().toList());
  }
}
