#!/usr/bin/env python3
"""Runs one machine's part of a benchmark on several machines. docs/benchmarking.md has the steps.

Every machine gets the same command, and does nothing if it does not apply to its role. Without --workers, each
gateway's machine also runs a worker. There is no TLS, so the network must be isolated.
"""

import argparse
import gzip
import json
import os
import re
import shlex
import signal
import subprocess
import sys
import time
import urllib.request
from dataclasses import asdict, dataclass
from pathlib import Path

SCRIPT_DIRECTORY = Path(__file__).resolve().parent
DEFAULT_PORT = 7400
HTTP_PORT_OFFSET, ECHO_PORT_OFFSET = 1, 2
SEED_COUNT = ZONE_COUNT = 3
READY_TIMEOUT_SECONDS = 120
KEPT_LOG_BYTES = 200_000


def format_address(machine: str, port_offset: int = 0) -> str:
    host, _, port = machine.partition(":")
    return f"{host}:{int(port or DEFAULT_PORT) + port_offset}"


def is_running(pid: int) -> bool:
    """A killed process keeps its ports until its last thread has exited, which can be long after its first."""
    try:
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    except OSError:
        return False
    state, thread_count = fields[0], int(fields[17])
    return state != "Z" or thread_count > 1


def wait_until(condition, timeout_seconds: float) -> bool:
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.1)
    return True


@dataclass
class Machine:
    """The settings of `start`, which later commands read from output_directory."""

    output_directory: str
    data_directory: str
    binary: str
    bench_binary: str
    servers: list[str]
    gateways: list[str]
    workers: list[str]
    index: int
    server_flags: str
    gateway_flags: str
    cluster_id: str = ""

    @property
    def role(self) -> str:
        if self.index < len(self.servers):
            return "server"
        return "gateway" if self.index < len(self.servers + self.gateways) else "worker"

    @property
    def has_worker(self) -> bool:
        return self.role == ("worker" if self.workers else "gateway")

    @property
    def address(self) -> str:
        return (self.servers + self.gateways + self.workers)[self.index]

    @property
    def log_path(self) -> Path:
        return Path(self.data_directory, f"{self.role}.log")

    def save(self) -> None:
        Path(self.output_directory, "machine.json").write_text(json.dumps(asdict(self)))

    def get_pid_path(self, name: str) -> Path:
        return Path(self.output_directory, f"{name}.pid")

    def find_pid(self, name: str) -> int | None:
        path = self.get_pid_path(name)
        pid = int(path.read_text()) if path.exists() else None
        return pid if pid and is_running(pid) else None

    def start_process(self, name: str, command: list, log_path: Path, stdout=None) -> subprocess.Popen:
        if self.find_pid(name):
            sys.exit(f"{name} of {self.address} is already running")
        environment = os.environ | ({"JORVIK_CLUSTER_ID": self.cluster_id} if self.cluster_id else {})
        with log_path.open("ab") as log:
            process = subprocess.Popen(
                [str(word) for word in command], stdin=subprocess.DEVNULL, stdout=stdout or log, stderr=log, env=environment
            )
        self.get_pid_path(name).write_text(str(process.pid))
        return process

    def get_join_flags(self) -> list[str]:
        return ["--join", ",".join(map(format_address, self.servers[:SEED_COUNT])), "--insecure"]

    def get_listen_address(self, port_offset: int) -> str:
        host, _, port = format_address(self.address, port_offset).partition(":")
        return f"{host if host.startswith('127.') else ''}:{port}"

    def start_jorvik(self) -> None:
        command = [self.binary, self.role, *self.get_join_flags()]
        command += ["--listen", self.get_listen_address(0), "--http-listen", self.get_listen_address(HTTP_PORT_OFFSET)]
        if self.role == "server":
            command += ["--data-dir", Path(self.data_directory, "server"), "--advertise", format_address(self.address)]
            command += ["--zone", f"zone-{self.index % ZONE_COUNT}"]
        flags = self.server_flags if self.role == "server" else self.gateway_flags
        self.start_process(self.role, command + shlex.split(flags), self.log_path)

    def get_url(self, path: str) -> str:
        host, _, port = self.get_listen_address(HTTP_PORT_OFFSET).partition(":")
        return f"http://{host or '127.0.0.1'}:{port}{path}"

    def is_ready(self) -> bool:
        if not self.find_pid(self.role):
            sys.exit(f"the {self.role} has exited:\n{self.log_path.read_text()[-2000:]}")
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(self.get_url("/readyz"), timeout=2):
                return True
        except OSError:
            return False

    def build_bench_command(self, bench_arguments: list[str], gateway_count: int | None = None) -> list[str]:
        workers = self.workers or self.gateways
        worker_index = workers.index(self.address)
        first_index = worker_index * len(self.gateways) // len(workers)
        gateways = self.gateways[first_index:] + self.gateways[:first_index]
        gateways = gateways[: gateway_count or (len(gateways) if self.workers else 1)]
        return [
            self.bench_binary, "bench", "--address", ",".join(map(format_address, gateways)),
            "--http-address", ",".join(format_address(gateway, HTTP_PORT_OFFSET) for gateway in gateways),
            "--worker-index", str(worker_index), "--worker-count", str(len(workers)), *bench_arguments,
        ]


def load_machine(options) -> Machine:
    return Machine(**json.loads(Path(options.output, "machine.json").read_text()))


def start_server(options) -> None:
    """Saves the settings and starts the server. Machine 0 creates the cluster, and prints its ID."""
    if not 0 <= options.index < len(options.servers + options.gateways + options.workers):
        sys.exit(f"--index is {options.index}, expected an index into --servers, --gateways and --workers, in that order")
    paths = [options.output, options.data, options.binary, options.bench_binary or options.binary]
    machine = Machine(
        *(str(Path(path).resolve()) for path in paths),
        options.servers, options.gateways, options.workers, options.index, options.server_flags, options.gateway_flags,
    )
    for directory in (machine.output_directory, machine.data_directory):
        Path(directory).mkdir(parents=True, exist_ok=True)
    machine.save()
    if machine.role != "server":
        return
    machine.start_jorvik()
    echo_command = [sys.executable, SCRIPT_DIRECTORY / "floor.py", "serve", machine.get_listen_address(ECHO_PORT_OFFSET)]
    machine.start_process("echo", echo_command, machine.log_path)
    if machine.index == 0:
        command = [machine.binary, "init", *machine.get_join_flags(), "--nodes", str(len(machine.servers))]
        output = subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout
        print(re.search(r"\b[0-9a-f]{16}\b", output).group())


def start_gateway(options) -> None:
    """Saves the cluster's ID, starts the gateway, and waits until this machine's process is ready."""
    machine = load_machine(options)
    machine.cluster_id = options.cluster_id
    machine.save()
    if machine.role == "gateway":
        machine.start_jorvik()
    if machine.role != "worker" and not wait_until(machine.is_ready, READY_TIMEOUT_SECONDS):
        sys.exit(f"the {machine.role} was not ready within {READY_TIMEOUT_SECONDS} s")


def load_rows(options) -> None:
    """Creates this worker's accounts and coupons."""
    machine = load_machine(options)
    if machine.has_worker:
        command = machine.build_bench_command(["--load-only", *options.bench_arguments])
        sys.exit(subprocess.run(command, check=False).returncode)


def start_run(options) -> None:
    """Starts the worker, the floor's probe and the sampler, and returns at once."""
    machine = load_machine(options)
    if options.start_at < time.time():
        sys.exit(f"--start-at is {options.start_at}, but this machine's time is {time.time():.0f}")
    run_directory = Path(machine.output_directory, options.name)
    run_directory.mkdir()
    log_path = run_directory / "run.log"
    interval = ["--start-at", options.start_at, "--seconds", options.seconds]
    if machine.has_worker:
        arguments = ["--skip-load", "--json", "--start-at", options.start_at, "--duration", f"{options.seconds}s"]
        command = machine.build_bench_command(arguments + options.bench_arguments, options.gateways_per_worker)
        with Path(machine.data_directory, "report.json").open("wb") as report:
            machine.start_process("worker", command, log_path, report)
        peers = [format_address(server, ECHO_PORT_OFFSET) for server in machine.servers]
        command = [sys.executable, SCRIPT_DIRECTORY / "floor.py", "measure", run_directory / "floor.json", *interval, "--peers", *peers]
        machine.start_process("probe", command, log_path)
    command = [
        sys.executable, SCRIPT_DIRECTORY / "sampler.py", run_directory / "sample.json.gz", *interval,
        "--tail-seconds", options.tail_seconds, "--name", machine.address, "--role", machine.role,
        "--metrics-url", machine.get_url("/metrics"), "--pid-files", *map(machine.get_pid_path, {machine.role, "worker"}),
    ]
    machine.start_process("sampler", command, log_path)


def finish_run(options) -> None:
    """Waits for the run, and compresses its report and the end of the log. Repeat it after a timeout."""
    machine = load_machine(options)
    run_directory = Path(machine.output_directory, options.name)
    is_finished = wait_until(lambda: not any(map(machine.find_pid, ("worker", "probe", "sampler"))), options.timeout_seconds)
    print("".join(Path(run_directory, "run.log").read_text().splitlines(keepends=True)[-2:]), end="")
    if not is_finished:
        sys.exit(f"run {options.name} has not finished")
    if machine.role != "worker":
        Path(run_directory, f"{machine.role}.log.gz").write_bytes(gzip.compress(machine.log_path.read_bytes()[-KEPT_LOG_BYTES:]))
    report_path = Path(machine.data_directory, "report.json")
    if report_path.exists():
        if report_path.stat().st_size == 0:
            sys.exit("the worker wrote no report")
        compact_report = json.dumps(json.loads(report_path.read_bytes()), separators=(",", ":"))
        Path(run_directory, "report.json.gz").write_bytes(gzip.compress(compact_report.encode()))
        report_path.unlink()


def stop_processes(machine: Machine, names) -> None:
    for name in names:
        if pid := machine.find_pid(name):
            os.kill(pid, signal.SIGKILL)
            wait_until(lambda pid=pid: not is_running(pid), READY_TIMEOUT_SECONDS)
        machine.get_pid_path(name).unlink(missing_ok=True)


def kill_jorvik(options) -> None:
    """Kills the server or the gateway, as a fault."""
    machine = load_machine(options)
    if machine.role != "worker":
        stop_processes(machine, [machine.role])


def restart_jorvik(options) -> None:
    """Starts the server or the gateway again."""
    machine = load_machine(options)
    if machine.role != "worker":
        machine.start_jorvik()


def stop_all(options) -> None:
    """Kills every process of this machine. The data stays."""
    machine = load_machine(options)
    stop_processes(machine, ["worker", "probe", "sampler", "echo", machine.role])


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output", help="this machine's directory for settings and results")
    commands = parser.add_subparsers(required=True, metavar="COMMAND")

    def add_command(name, function):
        command = commands.add_parser(name, help=function.__doc__, description=function.__doc__)
        command.set_defaults(function=function)
        return command

    command = add_command("start", start_server)
    command.add_argument("--servers", nargs="+", required=True, metavar="HOST[:PORT]", help="each uses three ports, from 7400")
    command.add_argument("--gateways", nargs="+", required=True, metavar="HOST[:PORT]")
    command.add_argument("--workers", nargs="+", default=[], metavar="HOST[:PORT]", help="default: the gateways' machines")
    command.add_argument("--index", type=int, required=True, help="of this machine in --servers, --gateways and --workers, in that order")
    command.add_argument("--data", required=True, help="directory for the server's data and the logs")
    command.add_argument("--binary", required=True)
    command.add_argument("--bench-binary", help="the worker's binary (default: --binary)")
    command.add_argument("--server-flags", default="")
    command.add_argument("--gateway-flags", default="")
    add_command("connect", start_gateway).add_argument("cluster_id")
    add_command("load", load_rows)
    command = add_command("run", start_run)
    command.add_argument("name", help="of the directory for this run's results")
    command.add_argument("--start-at", type=int, required=True, help="Unix seconds, equal on every machine")
    command.add_argument("--seconds", type=int, required=True, help="duration of the orders")
    command.add_argument("--tail-seconds", type=int, default=62, help="further sampling, for payments and expiries (default 62)")
    command.add_argument("--gateways-per-worker", type=int, help="default: all with --workers, and otherwise only its own")
    command = add_command("finish", finish_run)
    command.add_argument("name")
    command.add_argument("--timeout-seconds", type=float, default=float("inf"))
    add_command("kill", kill_jorvik)
    add_command("restart", restart_jorvik)
    add_command("stop", stop_all)
    parser.epilog = "load and run pass the arguments after -- to jorvik bench."
    end = sys.argv.index("--") if "--" in sys.argv else len(sys.argv)
    return parser.parse_args(sys.argv[1:end], argparse.Namespace(bench_arguments=sys.argv[end + 1 :]))


if __name__ == "__main__":
    parsed_options = parse_options()
    parsed_options.function(parsed_options)
