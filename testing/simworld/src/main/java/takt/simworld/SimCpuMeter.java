package takt.simworld;

import takt.base.CpuUse;

/** Measures a simulated process's {@link CpuUse}, over about a second at a time. */
final class SimCpuMeter {
  private static final long SAMPLE_NANOS = 950 * Simulation.MS;

  private long atNanos = -1;
  private long busyNanos;
  private long idleNanos;
  private int usedMillicores = CpuUse.UNKNOWN.usedMillicores();
  private int leftMillicores = CpuUse.UNKNOWN.leftMillicores();

  /**
   * @param busyNowNanos the process's CPU time so far
   */
  CpuUse use(SimMachine machine, long nowNanos, long busyNowNanos) {
    SimCpu cpu = machine.cpu;
    if (cpu != null && nowNanos - atNanos >= SAMPLE_NANOS) {
      if (atNanos >= 0) {
        usedMillicores = (int) (1000 * (busyNowNanos - busyNanos) / (nowNanos - atNanos));
        leftMillicores = (int) (1000 * (cpu.idleNanos() - idleNanos) / (nowNanos - atNanos));
      }
      atNanos = nowNanos;
      busyNanos = busyNowNanos;
      idleNanos = cpu.idleNanos();
    }
    return new CpuUse(
        usedMillicores,
        Math.min(leftMillicores, machine.leftMillicores()),
        machine.stolenPercent(),
        machine.compilingPercent());
  }
}
