package takt.broker;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import takt.testsupport.ReservedPorts;

/** Brokers that a test can kill, each in a process of its own. */
final class BrokerProcesses implements AutoCloseable {
  final Ensemble ensemble;

  /** By index, the variables that a broker's process gets beside this one's. */
  final Map<Integer, Map<String, String>> environments = new HashMap<>();

  private final Path root;
  private final List<String> settings;
  private final Process[] processes;

  BrokerProcesses(Path root, int count, String... settings) throws IOException {
    this(root, onFreePorts(count), settings);
  }

  BrokerProcesses(Path root, Ensemble ensemble, String... settings) {
    this.root = root;
    this.settings = List.of(settings);
    this.ensemble = ensemble;
    processes = new Process[ensemble.members().size()];
  }

  /** Takes a broker's folder, index and ensemble, and then NAME=VALUE settings. */
  public static void main(String[] args) throws IOException, InterruptedException {
    Map<String, String> overrides = new HashMap<>();
    for (int at = 3; at < args.length; at++) {
      String[] setting = args[at].split("=", 2);
      overrides.put(setting[0], setting[1]);
    }
    int index = Integer.parseInt(args[1]);
    Broker.run(
        new BrokerOptions(
            Path.of(args[0]), index, Ensemble.parse(args[2]), Optional.empty(), false),
        overrides);
  }

  static Ensemble onFreePorts(int count) throws IOException {
    List<Ensemble.Member> members = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      members.add(
          new Ensemble.Member(
              "127.0.0.1", ReservedPorts.take(), ReservedPorts.take(), ReservedPorts.take()));
    }
    return new Ensemble(Ensemble.newClusterId(count), members);
  }

  Path dir(int index) {
    return root.resolve("broker-" + index);
  }

  /** If this exists when a broker starts, the broker looks every name up there, each time. */
  Path hostsFile(int index) {
    return root.resolve("hosts-" + index);
  }

  /** Leaves alone those that run. */
  void start(int... indexes) throws IOException {
    for (int index : indexes) {
      if (processes[index] != null && processes[index].isAlive()) {
        continue;
      }
      List<String> command =
          new ArrayList<>(
              List.of(
                  Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                  "-Xmx512m",
                  "-XX:TieredStopAtLevel=1",
                  "-XX:+UseSerialGC",
                  "-cp",
                  System.getProperty("java.class.path"),
                  BrokerProcesses.class.getName(),
                  dir(index).toString(),
                  String.valueOf(index),
                  ensemble.toString()));
      command.addAll(settings);
      if (Files.exists(hostsFile(index))) {
        command.addAll(
            1, List.of("-Djdk.net.hosts.file=" + hostsFile(index), "-Dsun.net.inetaddr.ttl=0"));
      }
      var builder = new ProcessBuilder(command);
      builder.environment().putAll(environments.getOrDefault(index, Map.of()));
      processes[index] =
          builder
              .redirectErrorStream(true)
              .redirectOutput(
                  ProcessBuilder.Redirect.appendTo(root.resolve(index + ".txt").toFile()))
              .start();
    }
  }

  void awaitReady() throws IOException, InterruptedException {
    BrokerProbe.awaitReady(ensemble, Optional.empty(), Duration.ofSeconds(90));
  }

  void kill(int... indexes) {
    for (int index : indexes) {
      processes[index].destroyForcibly();
    }
    for (int index : indexes) {
      processes[index].onExit().join();
    }
  }

  /** Sends a signal such as STOP or CONT. */
  void signal(String name, int index) throws IOException, InterruptedException {
    new ProcessBuilder("kill", "-" + name, "" + processes[index].pid()).start().waitFor();
  }

  void stop(int... indexes) {
    for (int index : indexes) {
      processes[index].destroy();
    }
    for (int index : indexes) {
      processes[index].onExit().join();
    }
  }

  static void copy(Path from, Path to) throws IOException {
    try (Stream<Path> files = Files.walk(from)) {
      for (Path file : files.filter(file -> !file.toString().endsWith("index")).toList()) {
        Files.copy(file, to.resolve(from.relativize(file)));
      }
    }
  }

  static void delete(Path folder) throws IOException {
    try (Stream<Path> files = Files.walk(folder)) {
      for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(file);
      }
    }
  }

  long pid(int index) {
    return processes[index].pid();
  }

  @Override
  public void close() {
    for (int index = 0; index < processes.length; index++) {
      if (processes[index] != null) {
        kill(index);
      }
    }
  }
}
