#!/usr/bin/env bash
# Runs the steps of machine.py for every process on this machine, and prints the tables of table.py.
set -euo pipefail

print_usage() {
  cat <<USAGE
usage: $0 --binary FILE [options] -- BENCH_ARGUMENTS...
  --binary FILE          the jorvik binary of the cluster
  --bench-binary FILE    the jorvik binary of the workers (default: the same)
  --servers COUNT        (default $server_count)
  --gateways COUNT       (default $gateway_count)
  --workers COUNT        workers that use all gateways (default: one for each gateway, which uses only that)
  --seconds SECONDS      duration of the orders (default $seconds)
  --tail-seconds SECONDS further sampling, for payments and expiries (default $tail_seconds)
  --server-flags FLAGS   passed to each server
  --gateway-flags FLAGS  passed to each gateway
  --base-port PORT       first loopback port; each process takes three (default $base_port)
  --output DIRECTORY     keeps the results there
The data is stored under \$TMPDIR, and deleted at the end. Needs Linux and Python 3.10 or later.
USAGE
}

binary="" bench_binary="" server_count=6 gateway_count=2 worker_count=0 seconds=120 tail_seconds=62 base_port=7400
server_flags="" gateway_flags="" output_directory=""
while (($#)); do
  case $1 in
    --binary) binary=$2 ;;
    --bench-binary) bench_binary=$2 ;;
    --servers) server_count=$2 ;;
    --gateways) gateway_count=$2 ;;
    --workers) worker_count=$2 ;;
    --seconds) seconds=$2 ;;
    --tail-seconds) tail_seconds=$2 ;;
    --server-flags) server_flags=$2 ;;
    --gateway-flags) gateway_flags=$2 ;;
    --base-port) base_port=$2 ;;
    --output) output_directory=$2 ;;
    --) shift; break ;;
    *) print_usage >&2; exit 2 ;;
  esac
  shift 2
done
[[ -n $binary ]] || { print_usage >&2; exit 2; }
bench_binary=${bench_binary:-$binary}
script_directory=$(dirname "${BASH_SOURCE[0]}")
work_directory=$(mktemp -d -t jorvik-bench.XXXXXX)
output_directory=${output_directory:-$work_directory/output}
process_count=$((server_count + gateway_count))
machine_count=$((process_count + worker_count))
addresses=()
for ((index = 0; index < machine_count; index++)); do addresses+=("127.0.0.1:$((base_port + 3 * index))"); done

# run_step ARGUMENTS runs machine.py for all machines concurrently, with each one's index for {index}.
run_step() {
  seq 0 $((machine_count - 1)) | xargs -P0 -I'{index}' "$script_directory/machine.py" "$output_directory/{index}" "$@"
}

trap 'run_step stop || true; rm -rf "$work_directory"' EXIT
trap 'exit 130' INT TERM

# The processes share half of the memory, and the cores, as those of "cluster up" do.
memory_mib=$(awk -v count="$process_count" '$1 == "MemTotal:" { print int($2 / 1024 / 2 / count) }' /proc/meminfo)
core_count=$((2 * $(nproc) / process_count))
shared_flags="--memory ${memory_mib}MiB --cores $((core_count > 2 ? core_count : 2))"
worker_flags=()
((worker_count == 0)) || worker_flags=(--workers "${addresses[@]:process_count}")
cluster_id=$(run_step start --index '{index}' --data "$work_directory/{index}" --binary "$binary" --bench-binary "$bench_binary" \
  --servers "${addresses[@]:0:server_count}" --gateways "${addresses[@]:server_count:gateway_count}" \
  "${worker_flags[@]}" \
  --server-flags="$shared_flags $server_flags" --gateway-flags="$shared_flags $gateway_flags")
run_step connect "$cluster_id"
run_step load -- --prefix bench --duration "${seconds}s" "$@"
run_step run local --start-at $((EPOCHSECONDS + 10)) --seconds "$seconds" --tail-seconds "$tail_seconds" -- --prefix bench "$@"
run_step finish local >&2
"$script_directory/table.py" "$output_directory" local --binary "$bench_binary" --report "$output_directory/report.json"
