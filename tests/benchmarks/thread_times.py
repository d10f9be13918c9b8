"""Measures the processor time of groups of threads, to show which one limits a run."""

import re
import time
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path


@dataclass
class GroupLoad:
    # The processors that the group's threads used together.
    processor_count: float = 0
    # The highest share of the time that one thread ran or waited for a processor.
    max_runnable_share: float = 0


def read_thread_times(process_id: int) -> dict[Path, tuple[str, int, int]]:
    """Returns each thread's name without its index, and its run and run queue nanoseconds."""
    times = {}
    for task in Path(f"/proc/{process_id}/task").iterdir():
        run_ns, queue_ns, _ = map(int, (task / "schedstat").read_text().split())
        times[task] = (re.sub(r"-\d+$", "", (task / "comm").read_text().strip()), run_ns, queue_ns)
    return times


def measure_thread_groups(process_ids: list[int], duration_s: float) -> dict[str, GroupLoad]:
    """Observes the processes for duration_s. Returns the groups by name, the busiest first."""
    start_times = [read_thread_times(process_id) for process_id in process_ids]
    start_ns = time.monotonic_ns()
    time.sleep(duration_s)
    end_times = [read_thread_times(process_id) for process_id in process_ids]
    elapsed_ns = time.monotonic_ns() - start_ns
    groups: dict[str, GroupLoad] = defaultdict(GroupLoad)
    for start, end in zip(start_times, end_times, strict=True):
        for task, (name, run_ns, queue_ns) in end.items():
            _, start_run_ns, start_queue_ns = start.get(task, (name, 0, 0))
            run_share = (run_ns - start_run_ns) / elapsed_ns
            runnable_share = run_share + (queue_ns - start_queue_ns) / elapsed_ns
            groups[name].processor_count += run_share
            groups[name].max_runnable_share = max(groups[name].max_runnable_share, runnable_share)
    return dict(sorted(groups.items(), key=lambda item: -item[1].processor_count))
