#!/usr/bin/python3
"""Adds three scenarios to measure.py, which show where commits wait at --rate.

`stages` reports the means, and then a failover. `slow-seconds` reports each node in single seconds.
`tail` reports the stages of the slowest 1% of the commits, and the CPU of each kind of thread.
"""

import collections
import contextlib
import statistics
import time
from pathlib import Path

import measure

STAGES = ["submission", "ordering", "log_write", "quorum", "apply"]
# After --duration seconds, the sequencer is killed for the first of these times. The load then
# continues for the second.
DOWNTIME_SECONDS = 4
REJOIN_SECONDS = 10


def compute_stage_milliseconds(before, after):
    """Returns each stage's mean. A release without the histograms gives zeros."""

    def get_increase(suffix, stage):
        name = f'quorate_commit_stage_seconds_{suffix}{{stage="{stage}"}}'
        return after.get(name, 0) - before.get(name, 0)

    return [
        round(1000 * get_increase("sum", stage) / max(get_increase("count", stage), 1), 2)
        for stage in STAGES
    ]


def count_written_bytes(cluster):
    texts = (Path(f"/proc/{node.process.pid}/io").read_text() for node in cluster.nodes)
    return sum(int(text.split("\nwrite_bytes:")[1].split()[0]) for text in texts)


def measure_stages(options):
    with measure.create_cluster(options) as cluster:
        duration = options.duration + DOWNTIME_SECONDS + REJOIN_SECONDS
        load = measure.start_quorate_load(options, cluster, duration=duration)
        sequencer = cluster.find_sequencer()
        before = {node: node.get_metrics() for node in cluster.nodes}
        written_byte_count = -count_written_bytes(cluster)
        time.sleep(options.duration)
        written_byte_count += count_written_bytes(cluster)
        after = {node: node.get_metrics() for node in cluster.nodes}
        sequencer.kill_process()
        time.sleep(DOWNTIME_SECONDS)
        cluster.start_nodes([sequencer])
        report = measure.collect_report(load)

        def sum_increases(name):
            return sum(after[node][name] - before[node][name] for node in cluster.nodes)

        steady_seconds = report["seconds"][: options.duration - 1]
        cpu_seconds = sum_increases("process_cpu_seconds_total")
        east = cluster.nodes[0]
        measure.record_result(
            options,
            "stages",
            p50_ms=round(statistics.median(each["p50_ms"] for each in steady_seconds), 2),
            p99_ms=round(statistics.median(each["p99_ms"] for each in steady_seconds), 1),
            worst_p99_ms=round(max(each["p99_ms"] for each in steady_seconds)),
            cpu_us=round(1e6 * cpu_seconds / options.duration / options.rate),
            written_mb_per_second=round(written_byte_count / options.duration / 1e6),
            east_ms=compute_stage_milliseconds(before[east], after[east]),
            sequencer_ms=compute_stage_milliseconds(before[sequencer], after[sequencer]),
            false_elections=round(sum_increases("quorate_epoch") / len(cluster.nodes)),
            gap_ms=report["longest_commit_gap_ms"],
            later_p99_ms=[
                round(each["p99_ms"] or 0) for each in report["seconds"][options.duration - 1 :]
            ],
            steal_ms=round(report["steal_ms_per_second"]),
        )


def sample_threads(processes):
    """Returns the processor of each thread, and its nanoseconds running and waiting to run."""
    threads = {}
    for owner, process in processes.items():
        for path in Path(f"/proc/{process.pid}/task").iterdir():
            with contextlib.suppress(OSError):
                name, fields = (path / "stat").read_text().split("(", 1)[1].rsplit(")", 1)
                running_ns, waiting_ns, _ = map(int, (path / "schedstat").read_text().split())
                threads[f"{owner}/{name}", path.name] = (fields.split()[36], running_ns, waiting_ns)
    return threads


def describe_busiest_threads(before, after):
    """Returns NAME@PROCESSOR:RUNNING_MS+WAITING_MS for the two that slept least."""
    rows = [
        (
            (running_ns - before[key][1]) // 10**6,
            (waiting_ns - before[key][2]) // 10**6,
            key,
            processor,
        )
        for key, (processor, running_ns, waiting_ns) in after.items()
        if key in before
    ]
    rows.sort(key=lambda row: row[0] + row[1], reverse=True)
    return ",".join(
        f"{key[0]}@{processor}:{running_ms}+{waiting_ms}"
        for running_ms, waiting_ms, key, processor in rows[:2]
    )


def measure_slow_seconds(options):
    with measure.create_cluster(options) as cluster:
        load = measure.start_quorate_load(options, cluster)
        start_time = time.monotonic()
        processes = {node.name: node.process for node in cluster.nodes} | {"client": load.process}
        interrupt_processor = max(measure.PROCESSORS, key=measure.count_device_interrupts)
        samples, written_byte_counts, threads, interrupt_counts = [], [], [], []
        for second in range(options.duration):
            time.sleep(max(start_time + second - time.monotonic(), 0))
            samples.append([node.get_metrics() for node in cluster.nodes])
            written_byte_counts.append(count_written_bytes(cluster))
            threads.append(sample_threads(processes))
            interrupt_counts.append(measure.count_device_interrupts(interrupt_processor))
        report = measure.collect_report(load)
        p99_ms = [round(each["p99_ms"] or 0) for each in report["seconds"]]
        seconds = sorted(range(options.duration - 1), key=p99_ms.__getitem__, reverse=True)
        for second in [*seconds[:4], seconds[-1]]:
            written_byte_count = written_byte_counts[second + 1] - written_byte_counts[second]
            interrupt_count = interrupt_counts[second + 1] - interrupt_counts[second]
            stages = map(compute_stage_milliseconds, samples[second], samples[second + 1])
            measure.record_result(
                options,
                f"second {second}",
                p99_ms=p99_ms[second],
                written_mb=round(written_byte_count / 1e6),
                interrupts=f"{interrupt_count}@{interrupt_processor}",
                threads=describe_busiest_threads(threads[second], threads[second + 1]),
                **{
                    f"{stage}_ms": "/".join(str(round(value)) for value in node_values)
                    for stage, node_values in zip(STAGES, zip(*stages, strict=True), strict=True)
                },
            )
        measure.record_result(options, "peak", report, second_p99_ms=p99_ms)


def compute_slow_stage_milliseconds(before, after):
    def get_increase(name):
        return after.get(name, 0) - before.get(name, 0)

    commit_count = max(get_increase("quorate_slow_commits_total"), 1)
    names = (f'quorate_slow_commit_stage_seconds_total{{stage="{stage}"}}' for stage in STAGES)
    return [round(1000 * get_increase(name) / commit_count, 1) for name in names]


def measure_tail(options):
    with measure.create_cluster(options) as cluster:
        load = measure.start_quorate_load(options, cluster)
        processes = {node.name: node.process for node in cluster.nodes}
        nodes = [cluster.nodes[0], cluster.nodes[-1]]
        before, threads_before = [node.get_metrics() for node in nodes], sample_threads(processes)
        sampled_seconds = options.duration - 1
        time.sleep(sampled_seconds)
        after, threads_after = [node.get_metrics() for node in nodes], sample_threads(processes)
        report = measure.collect_report(load)
        write_count = sampled_seconds * report["writes_per_second"]
        thread_us = collections.Counter()
        for key, (_, running_ns, _) in threads_after.items():
            kind = key[0].split("/")[1].rstrip("-0123456789")
            thread_us[kind] += (running_ns - threads_before.get(key, (0, 0))[1]) / 1e3 / write_count
        stages = {}
        for node, *samples in zip(nodes, before, after, strict=True):
            stages[f"{node.site}_mean_ms"] = compute_stage_milliseconds(*samples)
            stages[f"{node.site}_slow_ms"] = compute_slow_stage_milliseconds(*samples)
        threads = ",".join(f"{kind}:{value:.1f}" for kind, value in thread_us.most_common(9))
        measure.record_result(options, "tail", report, thread_us=threads, **stages)


if __name__ == "__main__":
    measure.SCENARIOS["stages"] = measure_stages
    measure.SCENARIOS["slow-seconds"] = measure_slow_seconds
    measure.SCENARIOS["tail"] = measure_tail
    measure.main()
