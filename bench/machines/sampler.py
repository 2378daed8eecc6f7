#!/usr/bin/env python3
"""Records how much the counters of a machine, its processes and their /metrics grow during a run and its tail."""

import argparse
import gzip
import json
import os
import time
import urllib.request
from collections import Counter
from http.client import HTTPException
from pathlib import Path

# A process that is killed loses at most this much of its counters.
PERIOD_SECONDS = 5
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
SECTOR_BYTES = 512
CPU_COLUMNS = ("user", "user", "kernel", "idle", "iowait", "kernel", "kernel", "steal")


def read_rows(path: str) -> list[list[str]]:
    return [line.split() for line in Path(path).read_text().splitlines()]


def read_machine() -> Counter:
    """Returns CPU seconds of the cores that this process may use, and the totals of network and disks."""
    counters = Counter()
    cores = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    for name, *ticks in read_rows("/proc/stat"):
        if name in cores:
            for column, count in zip(CPU_COLUMNS, ticks):
                counters[column] += int(count) / TICKS_PER_SECOND
    for row in read_rows("/proc/net/dev")[2:]:
        counters[f"sent_bytes {row[0]}"] = int(row[9])
    names, values = (row for row in read_rows("/proc/net/snmp") if row[0] == "Tcp:")
    counters["sent_segments"] = int(values[names.index("OutSegs")])
    counters["resent_segments"] = int(values[names.index("RetransSegs")])
    for row in read_rows("/proc/diskstats"):
        if Path("/sys/block", row[2], "device").exists():
            counters["disk_read_bytes"] += int(row[5]) * SECTOR_BYTES
            counters["disk_writes"] += int(row[7])
            counters["disk_written_bytes"] += int(row[9]) * SECTOR_BYTES
    return counters


def read_process(pid: str) -> dict:
    status = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return {
        "user": int(status[11]) / TICKS_PER_SECOND,
        "kernel": int(status[12]) / TICKS_PER_SECOND,
        "written_bytes": int(dict(read_rows(f"/proc/{pid}/io"))["write_bytes:"]),
    }


def read_metrics(url: str) -> dict:
    """Returns Jorvik's counters and histogram buckets."""
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=PERIOD_SECONDS / 2) as response:
        lines = response.read().decode().splitlines()
    series = (line.rpartition(" ") for line in lines if line.startswith("jorvik_"))
    return {name: float(value) for name, _, value in series if name.partition("{")[0].endswith(("_total", "_bucket"))}


class Sampler:
    def __init__(self, options):
        self.options = options
        self.previous = {}  # The last counters of each source, by its name and process.
        self.peak_resident_bytes = Counter()

    def add_growth(self, growth: dict, source: str, pid: str, counters: dict) -> None:
        """A process that has restarted counts from zero."""
        previous = self.previous.get((source, pid), {})
        self.previous[source, pid] = counters
        growth.setdefault(source, Counter()).update({name: value - previous.get(name, 0) for name, value in counters.items()})

    def take_sample(self, growth: dict) -> None:
        self.add_growth(growth, "machine", "", read_machine())
        for path in self.options.pid_files:
            try:
                pid = path.read_text()
                self.add_growth(growth, path.stem, pid, read_process(pid))
                resident_bytes = int(read_rows(f"/proc/{pid}/statm")[0][1]) * os.sysconf("SC_PAGESIZE")
                self.peak_resident_bytes[path.stem] = max(self.peak_resident_bytes[path.stem], resident_bytes)
                if path.stem != "worker":
                    self.add_growth(growth, "metrics", pid, read_metrics(self.options.metrics_url))
            except (OSError, HTTPException):
                continue  # The process is down, or too slow. A later sample has its growth.

    def measure_interval(self, start: float, seconds: float) -> dict:
        growth = {}
        for offset in [*range(PERIOD_SECONDS, int(seconds), PERIOD_SECONDS), seconds]:
            time.sleep(max(start + offset - time.time(), 0))
            self.take_sample(growth)
        return {source: {name: round(value, 3) for name, value in counters.items() if value} for source, counters in growth.items()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output", type=Path)
    for flag in ("--start-at", "--seconds", "--tail-seconds"):
        parser.add_argument(flag, type=int, required=True)
    for flag in ("--name", "--role", "--metrics-url"):
        parser.add_argument(flag, required=True)
    parser.add_argument("--pid-files", nargs="+", type=Path, required=True, help="each named after its process's role")
    options = parser.parse_args()
    sampler = Sampler(options)
    # The first sample is repeated, in case /metrics fails once. Their growth is discarded.
    for offset in (-1, 0):
        sampler.measure_interval(options.start_at + offset, 0)
    sample = {"name": options.name, "role": options.role, "cores": len(os.sched_getaffinity(0)), "seconds": options.seconds}
    sample["orders"] = sampler.measure_interval(options.start_at, options.seconds)
    sample["tail"] = sampler.measure_interval(options.start_at + options.seconds, options.tail_seconds)
    sample |= {"tail_seconds": options.tail_seconds, "peak_resident_bytes": sampler.peak_resident_bytes}
    options.output.write_bytes(gzip.compress(json.dumps(sample).encode()))


if __name__ == "__main__":
    main()
