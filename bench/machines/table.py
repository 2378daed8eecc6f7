#!/usr/bin/env python3
"""Merges the results of one run of machine.py into Markdown tables of where the time goes."""

import argparse
import gzip
import json
import math
import re
import subprocess
import sys
import tempfile
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from pathlib import Path

SPREAD_HEADERS = ["Median", "90%", "Last"]
ROLES = ("server", "gateway", "worker")
SLOWEST_COUNT = 4
COUNTER_ROW_COUNT = 40
REPLICATION_STAGE = "shard_round_duration"
ORDER_STAGE = "gateway_order_duration"
# If the idle floor's p99 is above this, the limit for orders is twice that p99.
SLOW_FLOOR_MS = 25

# A distribution maps the upper bound of each bucket, in milliseconds, to its number of samples.
Distribution = Counter


def format_number(value: float | None) -> str:
    if value is None or math.isinf(value):
        return "miss"
    return f"{value:,.0f}" if abs(value) >= 10 or value == 0 else f"{value:.2g}"


def format_pair(p50: float | None, p99: float | None) -> str:
    return f"{format_number(p50)} / {format_number(p99)}"


def get_percentile(distribution: Distribution, fraction: float, interpolates: bool) -> float:
    remaining, lower = fraction * distribution.total(), 0
    for upper, count in sorted(distribution.items()):
        if count and remaining <= count:
            if math.isinf(upper):
                return lower
            return lower + (upper - lower) * remaining / count if interpolates else upper
        remaining, lower = remaining - count, upper
    return lower


def get_percentiles(distribution: Distribution, interpolates: bool = True) -> tuple[float, float]:
    return get_percentile(distribution, 0.5, interpolates), get_percentile(distribution, 0.99, interpolates)


def add_distributions(distributions) -> Distribution:
    total = Distribution()
    for distribution in distributions:
        total.update(distribution)
    return total


def format_spread(values: dict[str, float | None], last_is_lowest: bool = False) -> list[str]:
    """Returns the values of the median machine, of the one at 90%, and of the last one with its name."""
    ranked = sorted(values.items(), key=lambda pair: math.inf if pair[1] is None else pair[1], reverse=last_is_lowest)
    median, high = (ranked[math.ceil(fraction * len(ranked)) - 1][1] for fraction in (0.5, 0.9))
    return [format_number(median), format_number(high), f"{format_number(ranked[-1][1])} ({ranked[-1][0]})"]


def print_table(caption: str, headers: list[str], rows: list[list[str]]) -> None:
    print(f"\n{caption}\n\n| {' | '.join(headers)} |\n{'|---' * len(headers)}|")
    for row in rows:
        print(f"| {' | '.join(row)} |")


def list_calls(summary: dict) -> dict[str, dict]:
    calls = {"orders": summary["orders"], "orders without unknown": summary["orders_without_unknown"], "retried orders": summary["retried_orders"]}
    calls |= {name.replace("_", " "): latency for name, latency in summary["operations"].items()}
    return {name: latency for name, latency in calls.items() if latency["count"]}


@dataclass
class Machine:
    """One machine's results. `orders` and `tail` have the growth of counters by source."""

    name: str
    role: str
    cores: int
    seconds: int
    tail_seconds: int
    orders: dict
    tail: dict
    peak_resident_bytes: dict
    calls: dict = field(default_factory=dict)
    floors: dict = field(default_factory=dict)
    stages: dict = field(default_factory=dict)

    def get_rate(self, source: str, *names: str) -> float:
        return sum(self.orders.get(source, {}).get(name, 0) for name in names) / self.seconds

    def get_sent_bytes(self) -> float:
        """Returns the rate of the busiest interface, since a tunnel's packets pass several."""
        return max((self.get_rate("machine", name) for name in self.orders["machine"] if name.startswith("sent_bytes")), default=0)


def parse_stages(metrics: dict) -> dict[str, Distribution]:
    cumulative_counts = defaultdict(Counter)
    for series, count in metrics.items():
        if match := re.fullmatch(r'jorvik_(\w+)_seconds_bucket\{(.*?),?le="(.+)"\}', series):
            cumulative_counts[f"{match[1]} {match[2]}".strip()][float(match[3]) * 1000] = count
    stages = {}
    for name, counts in cumulative_counts.items():
        bounds = sorted(counts)
        stages[name] = Distribution({upper: counts[upper] - counts[lower] for lower, upper in zip([None, *bounds], bounds)})
    return stages


def load_machines(directories: list[Path], report_directory: Path) -> list[Machine]:
    """Also writes each worker's report into report_directory."""
    machines = []
    for index, directory in enumerate(directories):
        machine = Machine(**json.loads(gzip.decompress((directory / "sample.json.gz").read_bytes())))
        machine.stages = parse_stages(machine.orders.get("metrics", {}))
        if (directory / "report.json.gz").exists():
            report = gzip.decompress((directory / "report.json.gz").read_bytes())
            (report_directory / f"{index}.json").write_bytes(report)
            machine.calls = list_calls(json.loads(report)["summary"])
        if (directory / "floor.json").exists():
            for state, counts in json.loads((directory / "floor.json").read_text()).items():
                machine.floors[state] = Distribution({int(microseconds) / 1000: count for microseconds, count in counts.items()})
        machines.append(machine)
    return machines


def print_outcomes(report: dict, machines: list[Machine]) -> None:
    counts, sales = report["summary"]["counts"], report.get("sales") or {}
    roles = Counter(f"{machine.role}s with {machine.cores} cores" for machine in machines)
    seconds = machines[0].seconds
    print(f"**{report['run']['workload']['name']}**, {counts['scheduled'] / seconds:,.0f} attempts/s for {seconds} s, "
          f"on {' and '.join(f'{count} {role}' for role, count in sorted(roles.items()))}, "
          f"with the reports of {len(report['workers'])} of {report['run']['worker_count']} workers. Latencies are in ms.\n")
    print("Attempts: " + ", ".join(f"{count:,} {name.replace('_', ' ')}" for name, count in counts.items() if count) + ".")
    if ideal := sales.get("ideal"):
        print(f"An ideal store commits {ideal['committed']:,}. Of {ideal['sold_out_items']:,} sold-out items it sells "
              f"{ideal['ideal_units']:,} units, and this run sold {ideal['actual_units']:,}.")
    if sales.get("unsold_units") is not None:
        print(f"{sales['unsold_units']:,} units stayed unsold, of items that rejected an order in the last second.")
    for violation in (report["violations"] or [])[:5]:
        print(f"\n**Wrong answer:** {violation[:300]}")


def print_calls(summary: dict, machines: list[Machine]) -> None:
    rows = []
    for name, latency in list_calls(summary).items():
        spread = format_spread({machine.name: machine.calls[name]["p99_ms"] for machine in machines if name in machine.calls})
        miss_count = latency["count"] - latency["answered"]
        rows.append([name, f"{latency['count']:,}", f"{miss_count:,}", format_pair(latency["p50_ms"], latency["p99_ms"]), *spread])
    slow_floor_note = ""
    for state in ("loaded", "idle"):
        floors = {machine.name: machine.floors[state] for machine in machines if machine.floors.get(state)}
        if floors:
            total = add_distributions(floors.values())
            p50, p99 = get_percentiles(total, interpolates=False)
            spread = format_spread({name: get_percentiles(floor, interpolates=False)[1] for name, floor in floors.items()})
            rows.append([f"*floor, {state}*", f"{total.total():,}", "", format_pair(p50, p99), *spread])
            if state == "idle" and p99 > SLOW_FLOOR_MS:
                slow_floor_note = f" Twice the idle floor's p99 is {format_number(2 * p99)} ms, which replaces the limit for orders."
    caption = "Calls, and each worker's p99. The floor is two bare TCP round trips to random servers, the least that an order needs."
    print_table(caption + slow_floor_note, ["Call", "Count", "Misses", "p50 / p99", *SPREAD_HEADERS], rows)


def print_limits(summary: dict) -> None:
    rows = [
        [limit["name"], "miss" if limit["actual"] is None else f"{limit['actual']:,.6g}",
         f"{'≥' if limit.get('is_minimum') else '≤'} {limit['limit']:,}", "pass" if limit["passed"] else "**fail**"]
        for limit in summary["limits"]
    ]
    seconds = f" in seconds {summary['window']}" if "window" in summary else ""
    print_table(f"The sale **{'passes' if summary['sale_passed'] else 'fails'}**{seconds}.", ["Measure", "Actual", "Limit", "Result"], rows)


def print_stages(machines: list[Machine]) -> None:
    rows = []
    for role, stage in sorted({(machine.role, stage) for machine in machines for stage in machine.stages}):
        stages = {machine.name: machine.stages[stage] for machine in machines if machine.role == role and stage in machine.stages}
        total = add_distributions(stages.values())
        spread = format_spread({name: get_percentiles(distribution)[1] for name, distribution in stages.items()})
        rows.append([f"`{stage}`", role, format_number(total.total() / machines[0].seconds), format_pair(*get_percentiles(total)), *spread])
    print_table("Stages, from the histograms `jorvik_…_seconds`, and each process's p99.", ["Stage", "On", "A second", "p50 / p99", *SPREAD_HEADERS], rows)


MACHINE_MEASURES = {
    "User, cores": lambda machine: machine.get_rate("machine", "user"),
    "Kernel, cores": lambda machine: machine.get_rate("machine", "kernel"),
    "Disk wait, cores": lambda machine: machine.get_rate("machine", "iowait"),
    "Steal, cores": lambda machine: machine.get_rate("machine", "steal"),
    "Idle, cores": lambda machine: machine.get_rate("machine", "idle"),
    "Its process, cores": lambda machine: machine.get_rate(machine.role, "user", "kernel"),
    "Its worker, cores": lambda machine: machine.get_rate("worker", "user", "kernel"),
    "Its process, peak MB": lambda machine: machine.peak_resident_bytes.get(machine.role, 0) / 1e6,
    "Sent, MB/s": lambda machine: machine.get_sent_bytes() / 1e6,
    "TCP segments/s": lambda machine: machine.get_rate("machine", "sent_segments"),
    "Resent segments/s": lambda machine: machine.get_rate("machine", "resent_segments"),
    "Disk writes/s": lambda machine: machine.get_rate("machine", "disk_writes"),
    "Disk written, MB/s": lambda machine: machine.get_rate("machine", "disk_written_bytes") / 1e6,
    "Disk read, MB/s": lambda machine: machine.get_rate("machine", "disk_read_bytes") / 1e6,
}


def print_machines(machines: list[Machine]) -> None:
    roles = [role for role in ROLES if any(machine.role == role for machine in machines)]
    rows = []
    for name, measure in MACHINE_MEASURES.items():
        rows.append([name])
        for role in roles:
            values = {machine.name: measure(machine) for machine in machines if machine.role == role}
            rows[-1] += format_spread(values, last_is_lowest=name.startswith("Idle"))
    caption = "Machines, while orders were sent."
    if len({machine.name.partition(":")[0] for machine in machines}) < len(machines):
        caption += " Processes share a host, so only the rows that begin with \"Its\" are their own."
    print_table(caption, ["Measure", *(f"{role.capitalize()}s: {header}" for role in roles for header in SPREAD_HEADERS)], rows)


def print_slowest(machines: list[Machine]) -> None:
    def get_p99(machine: Machine) -> float:
        if machine.role == "server":
            return get_percentiles(machine.stages.get(REPLICATION_STAGE, Distribution()))[1]
        if machine.role == "gateway" and not machine.calls:
            return get_percentiles(machine.stages.get(ORDER_STAGE, Distribution()))[1]
        p99 = machine.calls.get("orders without unknown", {}).get("p99_ms")
        return math.inf if p99 is None else p99

    names = ["Steal, cores", "Idle, cores", "Its process, cores", "TCP segments/s", "Disk written, MB/s"]
    rows = []
    for role in ROLES:
        ranked = sorted((machine for machine in machines if machine.role == role), key=get_p99, reverse=True)
        labelled = [(machine, "") for machine in ranked[:SLOWEST_COUNT]]
        if len(ranked) > 2 * SLOWEST_COUNT:
            labelled.append((ranked[len(ranked) // 2], ", the median"))
        for machine, label in labelled:
            election_count = machine.get_rate("metrics", "jorvik_replica_elections_won_total") * machine.seconds
            values = [get_p99(machine), *(MACHINE_MEASURES[name](machine) for name in names), election_count]
            rows.append([f"{role} {machine.name}{label}", *map(format_number, values)])
    print_table("The last machines, by the p99 of a server's replication or of the orders.", ["Machine", "p99", *names, "Elections won"], rows)


def print_gateways(machines: list[Machine]) -> None:
    names = ["Steal, cores", "Its process, cores", "TCP segments/s"]
    rows = []
    for machine in machines:
        if machine.role == "gateway":
            orders = machine.stages.get(ORDER_STAGE, Distribution())
            rows.append([machine.name, format_number(orders.total() / machine.seconds), format_pair(*get_percentiles(orders)),
                         *(format_number(MACHINE_MEASURES[name](machine)) for name in names)])
    print_table("Each gateway's share of the orders.", ["Gateway", "Orders/s", "p50 / p99", *names], rows)


def print_cost(summary: dict, machines: list[Machine]) -> None:
    def sum_growth(sources, names, intervals) -> float:
        return sum(getattr(machine, interval).get(source, {}).get(name, 0)
                   for machine in machines for interval in intervals for source in sources for name in names)

    attempt_count, committed_count = summary["counts"]["scheduled"], max(summary["counts"]["committed"], 1)
    cpu, per_attempt = ("user", "kernel"), 1e6 / attempt_count
    measures = [
        ("CPU of servers and gateways, µs per attempt", ("server", "gateway"), cpu, per_attempt),
        ("Of that, in the kernel", ("server", "gateway"), ("kernel",), per_attempt),
        ("Of that, servers", ("server",), cpu, per_attempt),
        ("Of that, gateways", ("gateway",), cpu, per_attempt),
        ("CPU of workers, µs per attempt", ("worker",), cpu, per_attempt),
        ("Disk bytes per attempt", ("server",), ("written_bytes",), 1 / attempt_count),
        ("Disk bytes per committed order", ("server",), ("written_bytes",), 1 / committed_count),
    ]
    rows = [[label, *(format_number(factor * sum_growth(sources, names, intervals)) for intervals in (["orders"], ["orders", "tail"]))]
            for label, sources, names, factor in measures]
    print_table("Cost, with the sale's other calls.", ["Measure", "While orders were sent", f"With the next {machines[0].tail_seconds} s"], rows)


def print_counters(machines: list[Machine]) -> None:
    rates = defaultdict(dict)
    for machine in machines:
        for series in machine.orders.get("metrics", {}):
            if "_total" in series:
                rates[series.removeprefix("jorvik_").replace("_total", ""), machine.role][machine.name] = machine.get_rate("metrics", series)
    # Rare paths come last, and only the most frequent ones.
    ranked = sorted(rates.items(), key=lambda pair: (pair[0][0].startswith("rare_path"), -sum(pair[1].values())))
    rows = []
    for (series, role), values in sorted(ranked[:COUNTER_ROW_COUNT]):
        values = {machine.name: 0 for machine in machines if machine.role == role} | values
        rows.append([f"`{series}`", role, format_number(sum(values.values())), *format_spread(values)])
    print_table("Counters `jorvik_…_total`, a second.", ["Counter", "On", "All", *SPREAD_HEADERS], rows)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="contains the output directory of every machine")
    parser.add_argument("name", help="of the run")
    parser.add_argument("--binary", required=True, help="the workers' jorvik binary")
    parser.add_argument("--window", action="append", default=[], help="as for jorvik bench merge; repeatable")
    parser.add_argument("--report", type=Path, help="receives the merged JSON report")
    options = parser.parse_args()
    directories = sorted(path.parent for path in options.directory.glob(f"**/{options.name}/sample.json.gz"))
    with tempfile.TemporaryDirectory() as report_directory:
        machines = load_machines(directories, Path(report_directory))
        paths = sorted(Path(report_directory).iterdir())
        if not paths:
            sys.exit(f"{options.directory} has no report of run {options.name}")
        command = [options.binary, "bench", "merge", "--json", *paths, *(f"--window={window}" for window in options.window)]
        merge = subprocess.run(command, stdout=subprocess.PIPE, check=False)
    if merge.stdout:
        if options.report:
            options.report.write_bytes(merge.stdout)
        report = json.loads(merge.stdout)
        print_outcomes(report, machines)
        print_calls(report["summary"], machines)
        for summary in [report["summary"], *report.get("windows", [])]:
            print_limits(summary)
        print_stages(machines)
        print_machines(machines)
        print_slowest(machines)
        print_gateways(machines)
        print_cost(report["summary"], machines)
        print_counters(machines)
    sys.exit(merge.returncode)


if __name__ == "__main__":
    main()
