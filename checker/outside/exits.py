"""Learns the exit status of nodes, which outlive the `takt cluster up` that started them."""

import ctypes
import os
import threading
from contextlib import suppress

PR_SET_CHILD_SUBREAPER = 36


class Exits:
    """From its making on, this process inherits the orphans of its children."""

    def __init__(self) -> None:
        if ctypes.CDLL(None, use_errno=True).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0):
            raise OSError(ctypes.get_errno(), "cannot inherit the nodes")
        self._waiters: dict[int, threading.Thread] = {}
        self._statuses: dict[int, int] = {}

    def watch(self, pid: int) -> None:
        """Until it is watched, a node that ends stays as a zombie."""
        if pid not in self._waiters or not self._waiters[pid].is_alive():
            self._statuses.pop(pid, None)
            self._waiters[pid] = threading.Thread(target=self._reap, args=(pid,), daemon=True)
            self._waiters[pid].start()

    def status(self, pid: int, patience_s: float) -> int | None:
        """None if it still runs, and negative for a signal."""
        self._waiters[pid].join(patience_s)
        return self._statuses.get(pid)

    def _reap(self, pid: int) -> None:
        with suppress(ChildProcessError):  # It ended, and was reaped, since it was listed.
            self._statuses[pid] = os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])
