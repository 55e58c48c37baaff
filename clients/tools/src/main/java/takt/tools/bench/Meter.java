package takt.tools.bench;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Adds up samples of a cluster's processes and of its leader's overview. Thread-safe. */
final class Meter {
  private final Map<Long, Long> cpuNanosByPid = new HashMap<>();
  private final Map<String, Long> cpuNanos = new TreeMap<>();
  private final Map<String, Long> peakResidentBytes = new HashMap<>();
  private long firstNanos;
  private long lastNanos;
  private boolean started;

  private long stateBytes;
  private long storedBytes;
  private long epoch = -1;
  private long overviewAtMs;
  private long messagesAtOverview;
  private long messages;
  private long messagesMs;

  synchronized void sampleProcesses(Map<String, List<Long>> pidsByRole) {
    lastNanos = System.nanoTime();
    pidsByRole.forEach(
        (role, pids) -> {
          pids.forEach(pid -> cpuNanos.merge(role, newCpuNanos(pid), Long::sum));
          long resident = pids.stream().mapToLong(Meter::residentBytes).sum();
          peakResidentBytes.merge(role, resident, Math::max);
        });
    if (!started) {
      started = true;
      firstNanos = lastNanos;
      cpuNanos.replaceAll((role, beforeTheWindow) -> 0L);
    }
  }

  synchronized void sampleOverview(JsonNode overview) {
    long state = 0;
    long stored = 0;
    for (JsonNode worker : overview.path("workers")) {
      state += worker.path("state_bytes").asLong();
      stored += worker.path("disk").path("stored_bytes").asLong();
    }
    stateBytes = Math.max(stateBytes, state);
    storedBytes = Math.max(storedBytes, stored);
    long nowMs = overview.path("now_ms").asLong();
    long count = messages(overview);
    if (epoch == overview.path("epoch").asLong()) {
      messages += count - messagesAtOverview;
      messagesMs += nowMs - overviewAtMs;
    }
    epoch = overview.path("epoch").asLong();
    overviewAtMs = nowMs;
    messagesAtOverview = count;
  }

  synchronized Usage usage() {
    double elapsedNanos = Math.max(1, lastNanos - firstNanos);
    List<Usage.OfRole> roles =
        cpuNanos.entrySet().stream()
            .map(
                role ->
                    new Usage.OfRole(
                        role.getKey(),
                        role.getValue() / elapsedNanos,
                        peakResidentBytes.getOrDefault(role.getKey(), 0L)))
            .toList();
    return new Usage(roles, stateBytes, storedBytes, messages * 1000.0 / Math.max(1, messagesMs));
  }

  /** Empty once the process has ended. */
  static Optional<Long> cpuNanos(long pid) {
    return ProcessHandle.of(pid)
        .flatMap(process -> process.info().totalCpuDuration())
        .map(Duration::toNanos);
  }

  /** All that the leader has sent and received. */
  static long messages(JsonNode overview) {
    return overview.path("messages_sent").asLong() + overview.path("messages_received").asLong();
  }

  private long newCpuNanos(long pid) {
    long before = cpuNanosByPid.getOrDefault(pid, 0L);
    long now = cpuNanos(pid).orElse(before);
    cpuNanosByPid.put(pid, now);
    return now - before;
  }

  private static long residentBytes(long pid) {
    try {
      return Files.readAllLines(Path.of("/proc", "" + pid, "status")).stream()
          .filter(line -> line.startsWith("VmRSS:"))
          .mapToLong(line -> 1024 * Long.parseLong(line.replaceAll("[^0-9]", "")))
          .sum();
    } catch (IOException endedOrNotLinux) {
      return 0;
    }
  }
}
